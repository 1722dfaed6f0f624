"""A damaged log disk from before a restore rejoins, and confirms a commit that the restore has lost.

With --control, the node starts on an empty directory instead.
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
    for name in nodes.nodes:
        nodes.kill_node(name, signal.SIGTERM)


def damage_segment(directory):
    with min(directory.glob("*.segment")).open("r+b") as segment:
        segment.seek(1 << 20)
        segment.write(bytes(512))


def restart_primary_with_follower(nodes, follower):
    """Makes the primary load its commit ids from `follower`, by stopping the other one."""
    while (names := split_log_nodes(nodes))[0] == follower:
        nodes.kill_node(follower)
        assert wait_until(nodes.find_log_leader, 60) is not None, "no election"
        nodes.start_node(follower)
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
    nodes.kill_node(next(name for name in names[1:] if name != follower))
    nodes.kill_node("primary")
    nodes.start_node("primary")


with Cluster("--replicas", 0) as nodes:
    services, name = nodes.logs + nodes.pages, "log-2"
    directory = Path(nodes.directory, name, "data")
    stop_nodes(nodes.create())
    copy_directories(nodes, services, ".", "copy")
    start_nodes(nodes, nodes.nodes)
    assert isinstance(call_with_retry(nodes, "primary", *PAYMENT), int)
    # More than half a segment, so that the log nodes write a file of commit ids.
    write_log(nodes, 34)
    assert wait_until(lambda: has_recorded_ids(directory), 60) is not None, "no id file"
    stop_nodes(nodes)
    copy_directories(nodes, [name], ".", "old")

    copy_directories(nodes, services, "copy", ".")
    mark_restored(nodes)
    start_nodes(nodes, nodes.nodes)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    assert read_number(nodes, "primary", 1) == 0

    nodes.kill_node(name)
    if "--control" in sys.argv:
        shutil.rmtree(directory.parent)
    else:
        copy_directories(nodes, [name], "old", ".")
        damage_segment(directory)
    nodes.start_node(name)

    def is_refused():
        return nodes.search_logs("from before the restore")

    elapsed = wait_until(lambda: is_refused() or not nodes.list_unready(), 60)
    assert elapsed is not None, nodes.list_unready()
    if not is_refused():
        restart_primary_with_follower(nodes, name)
    reply = call_with_retry(nodes, "primary", *PAYMENT)
    assert isinstance(reply, int), reply
    balance = read_number(nodes, "primary", 1)
print(f"expected: balance=10; actual: {balance=} {reply=}")
sys.exit(balance != 10)
