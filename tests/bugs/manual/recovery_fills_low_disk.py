"""One restart of a full log node makes recovery use its whole 1 GiB reserve. The node then fails at every start.

With --control, the full node is not restarted. Requires CAP_SYS_ADMIN, for a tmpfs.
"""

import signal
import sys
import time

import cluster
from log_support import MIB, exit_with, get_metric, measure_free_mib, mount_small_disk, write_log

SMALL_NODE, DISK_MIB, LOG_MIB = "log-2", 1150, 1250
is_control = "--control" in sys.argv

with (
    cluster.Cluster("--replicas", 0, "--retention", "1s", "--set", "log_retention=2s") as nodes,
    mount_small_disk(nodes, SMALL_NODE, DISK_MIB) as path,
):
    nodes.create()
    # A page node that is down blocks truncation.
    nodes.kill_node("page-1")
    end_lsn = write_log(nodes, LOG_MIB)
    if get_metric(nodes, SMALL_NODE, "log_is_disk_full") != 1:
        exit_with(2, f"set-up failed: {SMALL_NODE} is not full")
    print(f"{SMALL_NODE} is full: free_mib={measure_free_mib(path)}", flush=True)
    if not is_control:
        nodes.kill_node(SMALL_NODE, signal.SIGTERM)
        nodes.start_node(SMALL_NODE)
        cluster.wait_until(
            lambda: (
                1
                in (
                    get_metric(nodes, SMALL_NODE, "is_failed"),
                    get_metric(nodes, SMALL_NODE, "is_ready"),
                )
            ),
            20,
        )
        print(
            f"after one restart: free_mib={measure_free_mib(path)} is_failed={get_metric(nodes, SMALL_NODE, 'is_failed')}",
            flush=True,
        )
    nodes.start_node("page-1")

    def is_truncated():
        return all(
            get_metric(nodes, name, "log_start_lsn") > end_lsn - 128 * MIB
            for name in nodes.logs[:2]
        )

    if cluster.wait_until(is_truncated, 60) is None:
        exit_with(2, "set-up failed: the other log nodes did not truncate")

    def is_caught_up():
        return (
            get_metric(nodes, SMALL_NODE, "lsn") >= end_lsn
            and get_metric(nodes, SMALL_NODE, "is_ready") == 1
        )

    for restart_count in range(3):
        if cluster.wait_until(is_caught_up, 5 if restart_count else 15) is not None:
            exit_with(
                int(restart_count > 0),
                f"expected: {SMALL_NODE} catches up by itself; actual: it did after restart_count={restart_count}",
            )
        nodes.kill_node(SMALL_NODE, signal.SIGTERM)
        nodes.start_node(SMALL_NODE)
    time.sleep(3)
    print(*nodes.search_logs("has failed and refuses"), sep="\n")
    exit_with(
        1,
        f"expected: {SMALL_NODE} catches up once the retained log is under 128 MiB; actual: "
        f"is_failed={get_metric(nodes, SMALL_NODE, 'is_failed')} and free_mib={measure_free_mib(path)} after 3 more restarts",
    )
