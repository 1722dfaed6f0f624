"""An id that an earlier release committed with SINCE runs again within minutes of the upgrade.

`commit_id_budget` has room, and the resend has a newer SINCE. OLD_PORTHOLD_BIN must name a build of
0.2.0 or 0.3.0. With --control, the first attempt follows the upgrade.
"""

import os
import signal
import sys

import cluster
import support

IS_CONTROL = "--control" in sys.argv
# More than half a segment of log, so that the log nodes write a file of commit ids.
FILE_COMMIT_COUNT = 1_000_000


def send_payment(nodes):
    since = support.call_with_retry(nodes, "primary", "PAGE.READ", 0, 0, 0)[0]
    payment = ("TXN.COMMIT", "payment-1", "SINCE", since, "ADD", 7, 0, 10)
    return support.call_with_retry(nodes, "primary", *payment)


cluster.BINARY = os.environ["OLD_PORTHOLD_BIN"]
with cluster.Cluster("--replicas", 0) as nodes:
    nodes.create()
    assert IS_CONTROL or isinstance(send_payment(nodes), int)
    support.commit_filler(nodes, "primary", FILE_COMMIT_COUNT)
    for name in nodes.nodes:
        nodes.kill_node(name, signal.SIGTERM)
    cluster.BINARY = os.environ["PORTHOLD_BIN"]
    support.start_nodes(nodes, nodes.nodes)
    assert isinstance(send_payment(nodes), int) and support.read_number(nodes, "primary", 7) == 10
    support.commit_filler(nodes, "primary", support.REMEMBERED_ID_COUNT + 100_000)
    reply = send_payment(nodes)
    balance = support.read_number(nodes, "primary", 7)
print(f"expected: balance=10; actual: {balance=} {reply=}")
sys.exit(balance != 10)
