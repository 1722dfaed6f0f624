"""A damaged disk of an abandoned restore fails the running log if 0.3.0 wrote it last (L2).

Its manifest names no restore. OLD_PORTHOLD_BIN must name a build of 0.3.0. With --control, the disk is intact.
"""

import os
import shutil
import signal
import subprocess
import sys
from pathlib import Path

import cluster
from cluster import Cluster, wait_until
from log_support import has_recorded_ids, write_log
from support import (
    call_with_retry,
    copy_directories,
    mark_restored,
    start_nodes,
)

OPTIONS = ("--replicas", 0, "--shards", 1, "--cache-size", "8MiB")


def start_cluster(nodes, names):
    start_nodes(nodes, names)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()


def send_payment(nodes, commit_id, amount, timeout=60):
    payment = ("TXN.COMMIT", commit_id, "ADD", 1, 0, amount)
    return call_with_retry(nodes, "primary", *payment, timeout=timeout)


def stop_nodes(nodes):
    for name in nodes.computes + nodes.pages + nodes.logs:
        nodes.kill_node(name, signal.SIGTERM)


cluster.BINARY = os.environ["OLD_PORTHOLD_BIN"]
with Cluster(*OPTIONS).create() as nodes:
    write_log(nodes, 3)
    stop_nodes(nodes)
    copy_directories(nodes, nodes.nodes, ".", "copy")
    directories = [Path(nodes.directory, name) for name in nodes.logs]
    command = [cluster.BINARY, "mark-restored", "--above", str(1 << 46), *directories]
    subprocess.run(command, check=True)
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

    cluster.BINARY = os.environ["PORTHOLD_BIN"]
    copy_directories(nodes, nodes.nodes, "copy", ".")
    for path in nodes.list_shared_files():
        os.unlink(path)
    mark_restored(nodes)
    start_cluster(nodes, nodes.nodes)
    nodes.kill_node("log-2")
    assert isinstance(send_payment(nodes, "first", 1), int)
    copy_directories(nodes, ["log-2"], "old", ".")
    if "--control" not in sys.argv:
        with min(Path(nodes.directory, "log-2").glob("data/*.segment")).open("r+b") as segment:
            segment.seek(1 << 20)
            segment.write(bytes(512))
    nodes.start_node("log-2")

    def has_failed():
        lines = nodes.search_logs("has lost committed records")
        return any(not line.startswith("log-2") for line in lines)

    wait_until(lambda: has_failed() or nodes.get_admin("log-2", "/ready"), 60)
    reply = send_payment(nodes, "second", 1, timeout=3)
    has_failed_node = has_failed()
    print(*nodes.search_logs("has lost committed records")[:4], sep="\n")
print(f"expected: has_failed_node=False; actual: {has_failed_node=} {reply=}")
sys.exit(has_failed_node)
