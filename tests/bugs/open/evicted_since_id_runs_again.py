"""A resend with a newer SINCE runs again once the log has evicted its id for lack of `commit_id_budget`.

With --control, the resend has the SINCE of the first attempt.
"""

import sys

import cluster
import support

options = ["--replicas", 0, "--copies", 1, "--set", "commit_id_budget=1MiB"]
with cluster.Cluster(*options) as nodes:
    nodes.create()

    def call_primary(*arguments):
        return support.call_with_retry(nodes, "primary", *arguments)

    since = call_primary("PAGE.READ", 0, 0, 0)[0]
    lsn = call_primary("TXN.COMMIT", "payment-1", "SINCE", since, "ADD", 7, 0, 10)
    assert isinstance(lsn, int), f"first attempt: reply={lsn}"
    support.commit_filler(nodes, "primary", support.REMEMBERED_ID_COUNT + 10_000)
    if "--control" not in sys.argv:
        since = call_primary("PAGE.READ", 0, 0, 0)[0]
    reply = call_primary("TXN.COMMIT", "payment-1", "SINCE", since, "ADD", 7, 0, 10)
    balance = support.read_number(nodes, "primary", 7)
print(f"expected: balance=10; actual: balance={balance} reply={str(reply)[:60]}")
sys.exit(balance != 10)
