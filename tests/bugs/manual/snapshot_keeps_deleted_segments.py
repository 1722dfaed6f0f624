"""A log node that installs a snapshot keeps its deleted segments open, so its disk stays low and commits stay refused.

With --control, the node keeps running, and truncates its own log. Requires CAP_SYS_ADMIN, for a tmpfs.
"""

import glob
import os
import signal
import sys
import time

import cluster
from log_support import (
    MIB,
    commit_payment,
    exit_with,
    get_metric,
    measure_free_mib,
    mount_small_disk,
    write_log,
)

SMALL_NODE, DISK_MIB = "log-2", 1400
is_control = "--control" in sys.argv


def count_deleted_segments(process):
    return sum(
        os.path.realpath(link).endswith(".segment (deleted)")
        for link in glob.glob(f"/proc/{process.pid}/fd/*")
    )


with (
    cluster.Cluster("--replicas", 0, "--retention", "1s", "--set", "log_retention=2s") as nodes,
    mount_small_disk(nodes, SMALL_NODE, DISK_MIB) as path,
):
    nodes.create()
    # A page node that is down blocks truncation.
    nodes.kill_node("page-1")
    stopped_lsn = write_log(nodes, 400)
    cluster.wait_until(lambda: get_metric(nodes, SMALL_NODE, "lsn") >= stopped_lsn, 20)
    if not is_control:
        nodes.kill_node(SMALL_NODE, signal.SIGTERM)
    end_lsn = write_log(nodes, 120)
    nodes.start_node("page-1")

    def is_truncated():
        return all(
            get_metric(nodes, name, "log_start_lsn") > stopped_lsn + MIB for name in nodes.logs[:2]
        )

    if cluster.wait_until(is_truncated, 60) is None:
        exit_with(2, "set-up failed: the other log nodes did not truncate")
    cluster.wait_until(
        lambda: all(
            get_metric(nodes, name, "log_start_lsn") > end_lsn - 32 * MIB for name in nodes.logs[:2]
        ),
        15,
    )
    if not is_control:
        nodes.start_node(SMALL_NODE)
    if cluster.wait_until(lambda: get_metric(nodes, SMALL_NODE, "lsn") >= end_lsn, 30) is None:
        exit_with(2, f"set-up failed: {SMALL_NODE} did not catch up")
    # Ten times log_retention.
    cluster.wait_until(lambda: measure_free_mib(path) > 1024, 20)
    nodes.kill_node("log-1")
    time.sleep(2)
    reply = commit_payment(nodes, 15)
    deleted_count = count_deleted_segments(nodes.processes[SMALL_NODE])
    exit_with(
        int(deleted_count > 0 or isinstance(reply, cluster.ReplyError)),
        f"expected: free_mib>1024, deleted_open_segments=0 and a commit with log-1 down; actual: free_mib={measure_free_mib(path)}, "
        f"deleted_open_segments={deleted_count}, commit_reply={reply}",
    )
