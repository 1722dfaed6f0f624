"""After one pause, a follower behind a 100 Mbit/s link never catches up with a log of 1 MB/s: the leader fills the link with repeats.

With --control, the client sends no LATEST reads. Requires CAP_SYS_ADMIN and tc, for private network namespaces.
"""

import re
import signal
import subprocess
import sys
import threading
import time

import cluster
from log_support import (
    GENERATOR,
    MIB,
    commit_payment,
    exit_with,
    get_metric,
    split_log_nodes,
    write_log,
)

LINK_MBIT, BACKLOG_MIB, CATCH_UP_TIMEOUT = 100, 200, 75
is_control = "--control" in sys.argv


def repeat_command(connection, create_command, interval, stop):
    try:
        while not stop.wait(interval):
            connection.call(*create_command())
    except OSError:
        pass


def count_sent_mib(device):
    output = subprocess.run(
        ["tc", "-s", "qdisc", "show", "dev", device], capture_output=True, text=True
    ).stdout
    return int(re.search(r"Sent (\d+)", output)[1]) // MIB


with cluster.Cluster("--replicas", 1, "--shards", 1, "--no-tls", has_network=True) as nodes:
    nodes.create()
    leader, follower, other_follower = split_log_nodes(nodes)
    device, stop = f"veth{list(nodes.nodes).index(follower)}", threading.Event()
    subprocess.run(
        [
            "tc",
            "qdisc",
            "replace",
            "dev",
            device,
            "root",
            "tbf",
            "rate",
            f"{LINK_MBIT}mbit",
            "burst",
            "256kb",
            "latency",
            "20ms",
        ],
        check=True,
    )

    def create_commit():
        return (
            "TXN.COMMIT",
            cluster.create_uuid7(GENERATOR),
            "WRITE",
            8,
            0,
            GENERATOR.randbytes(8192),
        )

    loads = [("primary", create_commit, 0.005)] + [
        ("replica-0", lambda: ("PAGE.READ", 7, 0, 8), 0.003)
    ] * (not is_control)
    for name, create_command, interval in loads:
        threading.Thread(
            target=repeat_command,
            args=(nodes.connect(name), create_command, interval, stop),
            daemon=True,
        ).start()

    nodes.signal_node(follower, signal.SIGSTOP)
    time.sleep(2.5)
    write_log(nodes, BACKLOG_MIB)
    nodes.signal_node(follower, signal.SIGCONT)

    def measure_lag():
        return get_metric(nodes, leader, "lsn") - get_metric(nodes, follower, "lsn")

    seconds = cluster.wait_until(lambda: measure_lag() < 100_000, CATCH_UP_TIMEOUT, 0.5)
    summary = (
        f"catch_up_seconds={seconds and round(seconds)}, lag_mib={max(0, measure_lag()) // MIB}, "
        f"sent_mib={count_sent_mib(device)} for log_mib={get_metric(nodes, leader, 'lsn') // MIB}"
    )
    if nodes.find_log_leader() != leader:
        exit_with(2, "set-up failed: the leader changed")
    nodes.kill_node(other_follower)
    start = time.monotonic()
    reply = commit_payment(nodes, 45)
    stop.set()
    exit_with(
        int(seconds is None or isinstance(reply, cluster.ReplyError)),
        f"expected: {follower} catches up in about 20 s, and commits continue without {other_follower}; "
        f"actual: {summary}, commit_reply={str(reply)[:50]} after {time.monotonic() - start:.0f} s",
    )
