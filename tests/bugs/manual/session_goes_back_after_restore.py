"""After a restore, `MIN` with a token of the lost history returns an older balance with no error (B5)."""

import sys

import cluster
import support

with cluster.Cluster("--replicas", 1) as nodes:
    nodes.create()
    support.call_with_retry(nodes, "primary", "TXN.COMMIT", "first", "ADD", 1, 0, 100)
    support.kill_nodes(nodes, nodes.nodes)
    support.copy_directories(nodes, nodes.nodes, "", "copy")
    support.start_nodes(nodes, nodes.nodes)
    token = support.call_with_retry(nodes, "primary", "TXN.COMMIT", "second", "ADD", 1, 0, 900)
    assert support.read_number(nodes, "replica-0", 1, "MIN", token) == 1000
    support.kill_nodes(nodes, nodes.nodes)
    if "--control" not in sys.argv:
        support.copy_directories(nodes, nodes.nodes, "copy", "")
        support.mark_restored(nodes)
    support.start_nodes(nodes, nodes.nodes)
    assert nodes.wait_ready(60) is not None
    reply = support.read_number(nodes, "replica-0", 1, "MIN", token)
print(f"expected 1000 or an error for MIN {token}; actual {reply}")
sys.exit(isinstance(reply, int) and reply != 1000)
