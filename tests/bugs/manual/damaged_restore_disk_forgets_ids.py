"""A damaged log disk from an earlier restore rejoins without some commit ids, so a resend runs again.

The operator restores an early copy, rebuilds log-2, and then restores a later copy instead. log-2 then
starts on its disk of the first restore, which is damaged before the gap. It never records the ids
between the two copies. With --control, it starts on an empty directory.
"""

import shutil
import signal
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import has_recorded_ids, split_log_nodes, write_log
from support import call_with_retry, copy_directories, mark_restored, read_number, start_nodes

PAYMENT = ("TXN.COMMIT", "payment", "ADD", 1, 0, 10)


def stop_nodes(nodes):
    for name in nodes.computes + nodes.pages + nodes.logs:
        nodes.kill_node(name, signal.SIGTERM)


def start_cluster(nodes, names):
    start_nodes(nodes, names)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()


def restore_copy(nodes, source):
    copy_directories(nodes, nodes.logs + nodes.pages, source, ".")
    mark_restored(nodes)
    start_cluster(nodes, nodes.nodes)


def restart_primary_with_follower(nodes, follower):
    """Makes the primary load its commit ids from `follower`, by stopping the other one."""
    while (names := split_log_nodes(nodes))[0] == follower:
        nodes.kill_node(follower)
        assert wait_until(nodes.find_log_leader, 60) is not None, "no election"
        start_cluster(nodes, [follower])
    nodes.kill_node(next(name for name in names[1:] if name != follower))
    nodes.kill_node("primary")
    nodes.start_node("primary")


with Cluster("--replicas", 0) as nodes:
    services, name = nodes.logs + nodes.pages, "log-2"
    directory = Path(nodes.directory, name, "data")
    write_log(nodes.create(), 3)
    stop_nodes(nodes)
    copy_directories(nodes, services, ".", "early")
    start_cluster(nodes, nodes.nodes)
    lsn = call_with_retry(nodes, "primary", *PAYMENT)
    assert isinstance(lsn, int), lsn
    stop_nodes(nodes)
    copy_directories(nodes, services, ".", "late")

    restore_copy(nodes, "early")
    nodes.kill_node(name)
    shutil.rmtree(directory.parent)
    start_cluster(nodes, [name])
    assert isinstance(call_with_retry(nodes, "primary", "TXN.COMMIT", "lost", "ADD", 2, 0, 1), int)
    # More than half a segment, so that the log nodes write a file of commit ids.
    write_log(nodes, 34)
    assert wait_until(lambda: has_recorded_ids(directory), 60) is not None, "no id file"
    stop_nodes(nodes)
    copy_directories(nodes, [name], ".", "old")

    restore_copy(nodes, "late")
    assert call_with_retry(nodes, "primary", *PAYMENT) == lsn
    nodes.kill_node(name)
    if "--control" in sys.argv:
        shutil.rmtree(directory.parent)
    else:
        copy_directories(nodes, [name], "old", ".")
        with min(directory.glob("*.segment")).open("r+b") as segment:
            segment.seek(1 << 20)
            segment.write(bytes(512))
    nodes.start_node(name)

    def is_refused():
        return nodes.search_logs("delete its directory")

    elapsed = wait_until(lambda: is_refused() or not nodes.list_unready(), 60)
    assert elapsed is not None, nodes.list_unready()
    if not is_refused():
        restart_primary_with_follower(nodes, name)
    reply = call_with_retry(nodes, "primary", *PAYMENT)
    assert isinstance(reply, int), reply
    balance = read_number(nodes, "primary", 1)
print(f"expected: balance=10 reply={lsn}; actual: {balance=} {reply=}")
sys.exit(balance != 10)
