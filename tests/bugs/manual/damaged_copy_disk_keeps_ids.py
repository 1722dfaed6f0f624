"""A damaged log disk that was rebuilt in a marked copy joins the original with the copy's commit ids.

The original then confirms a payment that only the copy has, and runs a resend of its own again. The
copy has a short gap, which the original has passed. With --control, the disk is intact.
"""

import shutil
import signal
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import has_recorded_ids, split_log_nodes, write_log
from support import (
    call_with_retry,
    copy_directories,
    kill_nodes,
    mark_restored,
    read_number,
    start_nodes,
)

OPTIONS = ("--replicas", 0, "--shards", 1, "--cache-size", "8MiB")


def start_cluster(nodes, names):
    start_nodes(nodes, names)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()


def send_payment(nodes, commit_id, amount, timeout=60):
    payment = ("TXN.COMMIT", commit_id, "ADD", 1, 0, amount)
    return call_with_retry(nodes, "primary", *payment, timeout=timeout)


def restart_primary_with_follower(nodes, follower):
    """Makes the primary load its commit ids from `follower`, by stopping the other one."""
    while (names := split_log_nodes(nodes))[0] == follower:
        nodes.kill_node(follower)
        assert wait_until(nodes.find_log_leader, 60) is not None, "no election"
        start_cluster(nodes, [follower])
    nodes.kill_node(next(name for name in names[1:] if name != follower))
    nodes.kill_node("primary")
    nodes.start_node("primary")


with Cluster(*OPTIONS).create() as original, Cluster(*OPTIONS) as copy:
    end_lsn = write_log(original, 3)
    kill_nodes(original, original.nodes)
    copy_directories(original, original.nodes, ".", copy.directory)
    path = Path(copy.file)
    path.write_text(path.read_text().replace(copy.config["database"], original.config["database"]))
    mark_restored(copy, end_lsn + (1 << 20))
    start_cluster(copy, copy.nodes)
    copy.kill_node("log-2")
    directory = Path(copy.directory, "log-2", "data")
    shutil.rmtree(directory.parent)
    start_cluster(copy, ["log-2"])
    assert isinstance(send_payment(copy, "payment", 10), int)
    # More than half a segment, so that log-2 saves a file of commit ids and its manifest.
    write_log(copy, 34)
    assert wait_until(lambda: has_recorded_ids(directory), 60) is not None, "no id file"
    for name in copy.computes + copy.pages + copy.logs:
        copy.kill_node(name, signal.SIGTERM)

    start_cluster(original, original.nodes)
    original.kill_node("log-2")
    assert isinstance(send_payment(original, "first", 1), int)
    write_log(original, 38)
    copy_directories(original, ["log-2"], copy.directory, ".")
    if "--control" not in sys.argv:
        with min(Path(original.directory, "log-2").glob("data/*.segment")).open("r+b") as segment:
            segment.seek(1 << 20)
            segment.write(bytes(512))
    original.start_node("log-2")

    def is_refused():
        return original.search_logs("delete its directory")

    elapsed = wait_until(lambda: is_refused() or not original.list_unready(), 60)
    assert elapsed is not None, original.list_unready()
    if not is_refused():
        restart_primary_with_follower(original, "log-2")
    replies = [send_payment(original, "first", 1), send_payment(original, "payment", 10)]
    assert all(isinstance(reply, int) for reply in replies), replies
    balance = read_number(original, "primary", 1)
print(f"expected: balance=11; actual: {balance=} {replies=}")
sys.exit(balance != 11)
