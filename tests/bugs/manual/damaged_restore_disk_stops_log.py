"""A damaged log disk from an earlier restore keeps a current node from restarting.

The damage precedes the gap of that restore, so the disk's mark counts as pending again. The current
nodes ask for `mark-restored` on their own disks. With --control, the old disk is intact.
"""

import signal
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import write_log
from support import call_with_retry, copy_directories, mark_restored, start_nodes


def stop_nodes(nodes):
    for name in nodes.computes + nodes.pages + nodes.logs:
        nodes.kill_node(name, signal.SIGTERM)


def wait_for_lsn(nodes, lsn):
    elapsed = wait_until(lambda: nodes.get_metrics("log-2").get("lsn", 0) >= lsn, 60)
    assert elapsed is not None, f"log-2 lacks {lsn=}"


def restore_copy(nodes):
    copy_directories(nodes, nodes.logs + nodes.pages, "copy", ".")
    mark_restored(nodes)
    start_nodes(nodes, nodes.nodes)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    wait_for_lsn(nodes, call_with_retry(nodes, "primary", "TXN.COMMIT", "payment", "ADD", 1, 0, 10))


with Cluster("--replicas", 0, "--cache-size", "8MiB") as nodes:
    wait_for_lsn(nodes, write_log(nodes.create(), 3))
    stop_nodes(nodes)
    copy_directories(nodes, nodes.logs + nodes.pages, ".", "copy")
    restore_copy(nodes)
    stop_nodes(nodes)
    copy_directories(nodes, ["log-2"], ".", "old")
    restore_copy(nodes)

    nodes.kill_node("log-2")
    copy_directories(nodes, ["log-2"], "old", ".")
    if "--control" not in sys.argv:
        with min(Path(nodes.directory, "log-2", "data").glob("*.segment")).open("r+b") as segment:
            segment.seek(1 << 20)
            segment.write(bytes(512))
    nodes.start_node("log-2")

    def has_logged(name, pattern):
        return any(line.startswith(name) for line in nodes.search_logs(pattern))

    def wait_for_recovery(name):
        elapsed = wait_until(
            lambda: nodes.get_admin(name, "/ready") or has_logged(name, "mark-restored"), 60
        )
        assert elapsed is not None, f"{name} neither recovered nor logged a reason"

    wait_for_recovery("log-2")
    nodes.kill_node("log-1", signal.SIGTERM)
    nodes.start_node("log-1")
    wait_for_recovery("log-1")
    asks_for_mark = has_logged("log-1", "mark-restored` on log-0 and log-1")
    payment = ("TXN.COMMIT", "next", "ADD", 1, 0, 10)
    reply = call_with_retry(nodes, "primary", *payment, timeout=1 if asks_for_mark else 30)
has_committed = isinstance(reply, int)
print(f"expected: has_committed=True; actual: {has_committed=} {asks_for_mark=}")
sys.exit(not has_committed)
