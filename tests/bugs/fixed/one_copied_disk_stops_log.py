"""With one log node and one page copy down, the other two log nodes must serve after a restart, also if
one of their directories has moved to another disk. With --control, it has not moved.
"""

import signal
import sys

import cluster
import support

with cluster.Cluster("--replicas", 0) as nodes:
    lsn = support.call_with_retry(nodes.create(), "primary", "TXN.COMMIT", "first", "ADD", 1, 0, 1)
    assert isinstance(lsn, int), lsn
    support.kill_nodes(nodes, ["log-2", "page-0"])
    names = ["log-0", "log-1"]
    for name in names:
        nodes.kill_node(name, signal.SIGTERM)
    if "--control" not in sys.argv:
        support.copy_directories(nodes, ["log-0"], ".", "copy")
        support.copy_directories(nodes, ["log-0"], "copy", ".")
    support.start_nodes(nodes, names)

    def has_recovered():
        return all(nodes.get_admin(name, "/ready") for name in names)

    def list_warnings():
        return nodes.search_logs("page-0, since the log disks were copied")

    assert cluster.wait_until(lambda: has_recovered() or list_warnings(), 60) is not None
    is_ready = cluster.wait_until(has_recovered, 10) is not None
    if not is_ready:
        nodes.start_node("page-0")
    assert support.read_number(nodes, "primary", 1) == 1, "the disks were not current"
print(f"expected: is_ready=True; actual: {is_ready=}")
sys.exit(not is_ready)
