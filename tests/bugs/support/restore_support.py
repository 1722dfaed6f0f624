"""Steps that the scripts about restores and marked copies share."""

import shutil
import signal
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import has_recorded_ids, write_log
from support import (
    call_with_retry,
    commit_until_refused,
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


def stop_nodes(nodes):
    for name in nodes.computes + nodes.pages + nodes.logs:
        nodes.kill_node(name, signal.SIGTERM)


def send_payment(nodes, commit_id, amount, timeout=60):
    payment = ("TXN.COMMIT", commit_id, "ADD", 1, 0, amount)
    return call_with_retry(nodes, "primary", *payment, timeout=timeout)


def save_rebuilt_disk(nodes):
    """Starts the marked `nodes`, rebuilds log-2, stops them, and copies log-2 to the directory `old`."""
    start_cluster(nodes, nodes.nodes)
    nodes.kill_node("log-2")
    directory = Path(nodes.directory, "log-2", "data")
    shutil.rmtree(directory.parent)
    start_cluster(nodes, ["log-2"])
    assert isinstance(send_payment(nodes, "payment", 10), int)
    # More than half a segment, so that log-2 saves a file of commit ids and its manifest.
    write_log(nodes, 34)
    assert wait_until(lambda: has_recorded_ids(directory), 60) is not None, "no id file"
    stop_nodes(nodes)
    copy_directories(nodes, ["log-2"], ".", "old")


def check_repeated_restores(discard_state):
    """Exits with 1 if one of 14 restores of one copy does not refuse a token of the previous one.

    `discard_state(nodes)` runs before each mark. The directory `copy` also has the first cluster file.
    """
    with Cluster("--replicas", 0) as nodes:
        nodes.create()
        kill_nodes(nodes, nodes.nodes)
        for name in nodes.nodes:
            shutil.copytree(f"{nodes.directory}/{name}", f"{nodes.directory}/copy/{name}")
        shutil.copy(nodes.file, f"{nodes.directory}/copy/cluster.toml")
        lost_lsn, reply = 0, "TOOOLD"
        for _ in range(14):
            for name in nodes.nodes:
                shutil.rmtree(f"{nodes.directory}/{name}")
                shutil.copytree(f"{nodes.directory}/copy/{name}", f"{nodes.directory}/{name}")
            discard_state(nodes)
            mark_restored(nodes)
            start_nodes(nodes, nodes.nodes)
            lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", "first", "ADD", 1, 0, 1)
            assert isinstance(lsn, int), lsn
            if lost_lsn:
                reply = nodes.connect("primary").call("PAGE.READ", "MIN", lost_lsn, 1, 0, 8)
            if not str(reply).startswith("TOOOLD"):
                break
            lost_lsn = lsn
            kill_nodes(nodes, nodes.nodes)
    print(f"expected TOOOLD for {lost_lsn=}; actual {lsn=} {reply=}")
    sys.exit(not str(reply).startswith("TOOOLD"))


def check_cold_primary_of_copy(start_copy):
    """Exits with 1 if the cold primary of a stopped copy commits to its original.

    `start_copy(original, copy)` chooses the copy's addresses, marks it and starts it.
    """
    with Cluster(*OPTIONS).create() as original, Cluster(*OPTIONS) as copy:
        assert isinstance(send_payment(original, "first", 100), int)
        kill_nodes(original, original.nodes)
        for name in copy.nodes:
            shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
        start_copy(original, copy)
        assert isinstance(send_payment(copy, "second", 10), int)
        kill_nodes(copy, copy.nodes)
        start_cluster(original, original.nodes)
        assert isinstance(send_payment(original, "third", 1), int)
        copy.start_node("primary", "--cold")
        reply = commit_until_refused(copy, "primary", "TXN.COMMIT", "fourth", "ADD", 1, 0, 5000)
        copy.kill_node("primary")
        balance = read_number(original, "primary", 1)
    assert isinstance(balance, int), f"{balance=}"
    print(f"expected: balance=101 in the original; actual: {balance=} {reply=}")
    sys.exit(balance != 101)
