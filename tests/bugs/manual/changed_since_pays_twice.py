"""An id whose resend has a newer SINCE runs again after 4 million other commits, within minutes (README, Limits)."""

import sys

import cluster
import support

with cluster.Cluster("--replicas", 0) as nodes:
    nodes.create()
    since = support.call_with_retry(nodes, "primary", "PAGE.READ", 0, 0, 0)[0]
    support.call_with_retry(
        nodes, "primary", "TXN.COMMIT", "payment-1", "SINCE", since, "ADD", 7, 0, 10
    )
    support.commit_filler(nodes, "primary", support.REMEMBERED_ID_COUNT + 1_000_000)
    if "--control" not in sys.argv:
        since = support.call_with_retry(nodes, "primary", "PAGE.READ", 0, 0, 0)[0]
    reply = support.call_with_retry(
        nodes, "primary", "TXN.COMMIT", "payment-1", "SINCE", since, "ADD", 7, 0, 10
    )
    balance = support.read_number(nodes, "primary", 7)
print(f"expected balance=10; actual balance={balance} reply={str(reply)[:60]}")
sys.exit(balance != 10)
