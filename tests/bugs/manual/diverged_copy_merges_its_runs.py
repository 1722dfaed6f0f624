"""A page copy of another history merges its runs before it has compared them with the log.

With --control, the copy has no merge pending when it is stopped.
"""

import sys
import time

import cluster
import support
from pages_support import IS_CONTROL, get_state, list_runs, write_pages


def copy_before_merge(nodes):
    """Kills page-0 just after a flush, and copies its disk. Returns whether a merge was pending."""
    write_pages(nodes, 0, 256, 200)
    earlier_runs = list_runs(nodes, "page-0")
    cluster.wait_until(lambda: list_runs(nodes, "page-0") != earlier_runs, 5, 0.0002)
    nodes.kill_node("page-0")
    runs = list_runs(nodes, "page-0")
    support.copy_directories(nodes, ["page-0"], ".", "copies")
    nodes.start_node("page-0")
    time.sleep(3)
    return not set(runs) <= set(list_runs(nodes, "page-0"))


with cluster.Cluster("--replicas", 0) as nodes:
    write_pages(nodes.create(), 0, 1, 100)
    support.kill_nodes(nodes, nodes.nodes)
    restored_names = [*nodes.logs, "page-1"]
    support.copy_directories(nodes, restored_names, ".", "copies")
    support.start_nodes(nodes, nodes.nodes)
    assert any(copy_before_merge(nodes) for _ in range(20)), "no kill preceded a merge"
    support.kill_nodes(nodes, nodes.nodes)
    if not IS_CONTROL:
        support.copy_directories(nodes, ["page-0"], "copies", ".")
    runs = list_runs(nodes, "page-0")
    support.copy_directories(nodes, restored_names, "copies", ".")
    support.mark_restored(nodes)
    nodes.start_node("page-0")
    time.sleep(3)
    support.start_nodes(nodes, restored_names)
    assert cluster.wait_until(lambda: get_state(nodes, "page-0") == "failed", 30) is not None
    is_unchanged = list_runs(nodes, "page-0") == runs
print(f"expected: is_unchanged=True; actual: {is_unchanged=}")
sys.exit(not is_unchanged)
