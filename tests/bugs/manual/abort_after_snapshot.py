"""A follower that has just installed a Raft snapshot aborts if its election timer fires before it applies an entry.

With --control, the leader is killed only after the follower has caught up.
"""

import signal
import sys
import time

import cluster
from log_support import (
    commit_payment,
    exit_with,
    get_metric,
    list_files,
    split_log_nodes,
    write_log,
)

ATTEMPT_COUNT = 7
is_control = "--control" in sys.argv

with cluster.Cluster("--replicas", 0, "--retention", "1s", "--set", "log_retention=2s") as nodes:
    nodes.create()
    for attempt in range(ATTEMPT_COUNT):
        leader, follower, _ = split_log_nodes(nodes)
        follower_lsn = get_metric(nodes, follower, "lsn")
        nodes.signal_node(follower, signal.SIGSTOP)
        time.sleep(2.5)
        end_lsn = write_log(nodes, 140)
        if (
            cluster.wait_until(
                lambda: get_metric(nodes, leader, "log_start_lsn") > follower_lsn + (1 << 20), 40
            )
            is None
        ):
            exit_with(2, "set-up failed: the leader did not truncate its log")
        known_files = set(list_files(nodes, follower, ".ids"))
        nodes.signal_node(follower, signal.SIGCONT)
        if is_control:
            cluster.wait_until(lambda: get_metric(nodes, follower, "lsn") >= end_lsn, 30)
        elif (
            cluster.wait_until(
                lambda: set(list_files(nodes, follower, ".ids")) - known_files, 30, 0
            )
            is None
        ):
            exit_with(2, "set-up failed: the follower received no snapshot")
        nodes.kill_node(leader)
        reply = commit_payment(nodes, 5)
        time.sleep(1)
        status = nodes.processes[follower].poll()
        print(
            f"attempt={attempt} follower_exit_status={status} commit_reply={str(reply)[:80]}",
            flush=True,
        )
        if status is not None or isinstance(reply, cluster.ReplyError):
            print(*nodes.search_logs("panicked|unapplied entries"), sep="\n")
            exit_with(
                1,
                f"expected: {follower} keeps running and commits resume after {leader} is killed; "
                f"actual: exit_status={status}, commit_reply={str(reply)[:80]}",
            )
        nodes.start_node(leader)
        nodes.wait_ready(30)
    exit_with(0, "expected: the follower keeps running and commits resume; actual: the same")
