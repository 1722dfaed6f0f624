"""A log disk from an earlier restore of the same copy keeps a current node from restarting.

The log stops, and asks for `mark-restored` on the old disk, which would drop the current commits.
With --control, the old disk is from before both restores.
"""

import signal
import sys

from cluster import Cluster, wait_until
from support import call_with_retry, copy_directories, mark_restored, start_nodes


def stop_nodes(nodes):
    for name in nodes.nodes:
        nodes.kill_node(name, signal.SIGTERM)


def restore_copy(nodes, mark_count):
    copy_directories(nodes, nodes.logs + nodes.pages, "copy", ".")
    for _ in range(mark_count):
        mark_restored(nodes)
    start_nodes(nodes, nodes.nodes)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", "payment", "ADD", 1, 0, 10)
    elapsed = wait_until(lambda: nodes.get_metrics("log-2").get("lsn", 0) >= lsn, 60)
    assert elapsed is not None, f"log-2 lacks {lsn=}"


with Cluster("--replicas", 0) as nodes:
    stop_nodes(nodes.create())
    copy_directories(nodes, nodes.logs + nodes.pages, ".", "copy")
    # The first history needs the higher term. A repeated mark ensures that, as more elections would.
    restore_copy(nodes, mark_count=2)
    stop_nodes(nodes)
    copy_directories(nodes, ["log-2"], ".", "old")
    restore_copy(nodes, mark_count=1)

    nodes.kill_node("log-2")
    copy_directories(nodes, ["log-2"], "copy" if "--control" in sys.argv else "old", ".")
    nodes.start_node("log-2")
    elapsed = wait_until(lambda: nodes.search_logs("of another incarnation"), 60)
    assert elapsed is not None, "log-2 was not refused"
    nodes.kill_node("log-1", signal.SIGTERM)
    nodes.start_node("log-1")

    def is_waiting_for_mark():
        return any(line.startswith("log-1") for line in nodes.search_logs("mark-restored"))

    wait_until(lambda: nodes.get_admin("log-1", "/ready") or is_waiting_for_mark(), 60)
    asks_for_mark = is_waiting_for_mark()
    payment = ("TXN.COMMIT", "next", "ADD", 1, 0, 10)
    reply = call_with_retry(nodes, "primary", *payment, timeout=1 if asks_for_mark else 30)
has_committed = isinstance(reply, int)
print(f"expected: has_committed=True; actual: {has_committed=} {asks_for_mark=}")
sys.exit(not has_committed)
