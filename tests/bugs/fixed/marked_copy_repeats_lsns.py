"""A copy taken between `mark-restored` and the start, and put back, gives one LSN two values (R15)."""

import sys

import cluster
import support

with cluster.Cluster("--replicas", 0) as nodes:
    nodes.create()
    support.call_with_retry(nodes, "primary", "TXN.COMMIT", "first", "ADD", 1, 0, 1)
    support.kill_nodes(nodes, nodes.nodes)
    support.mark_restored(nodes)
    support.copy_directories(nodes, nodes.nodes, "", "copy")
    support.start_nodes(nodes, nodes.nodes)
    lsn = support.call_with_retry(nodes, "primary", "TXN.COMMIT", "second", "ADD", 1, 0, 1000)
    assert support.read_number(nodes, "primary", 1, "AT", lsn) == 1001
    support.kill_nodes(nodes, nodes.nodes)
    if "--control" not in sys.argv:
        support.copy_directories(nodes, nodes.nodes, "copy", "")
    support.start_nodes(nodes, nodes.nodes)
    support.call_with_retry(nodes, "primary", "TXN.COMMIT", "third", "ADD", 1, 0, 1)
    reply = support.read_number(nodes, "primary", 1, "AT", lsn)
print(f"expected 1001 or an error for AT {lsn}; actual {reply}")
sys.exit(isinstance(reply, int) and reply != 1001)
