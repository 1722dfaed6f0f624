"""As restored_ids_confirm_lost_commit, for a restore that 0.3.0 completed before the upgrade.

OLD_PORTHOLD_BIN must name a build of 0.3.0. With --control, the write is not stalled.
"""

import os
import shutil
import subprocess
import sys
from pathlib import Path

import cluster
import support
from log_support import get_metric, has_recorded_ids, split_log_nodes, stall_segment_writes, write_log
from sqlite_support import IS_CONTROL, pause_nodes

DEPOSIT = ("TXN.COMMIT", "deposit", "ADD", 7, 0, 5)

os.environ["STRESS_DIRECTORY"] = "/dev/shm"
cluster.BINARY = os.environ["OLD_PORTHOLD_BIN"]
with cluster.Cluster("--replicas", 0) as nodes:
    nodes.create()
    lsn = support.call_with_retry(nodes, "primary", "TXN.COMMIT", "first", "ADD", 7, 0, 100)
    with pause_nodes(nodes, nodes.pages):
        support.copy_directories(nodes, nodes.pages, ".", "copies")
    _, follower, _ = split_log_nodes(nodes)
    directory = Path(nodes.directory, follower, "data")
    assert cluster.wait_until(lambda: get_metric(nodes, follower, "lsn") >= lsn, 30) is not None
    tracers = [] if IS_CONTROL else [stall_segment_writes(nodes.processes[follower].pid)]
    deposit_lsn = support.call_with_retry(nodes, "primary", *DEPOSIT)
    assert isinstance(deposit_lsn, int), deposit_lsn
    # A commit id file is written for each 32 MiB of log.
    write_log(nodes, 34)
    cluster.wait_until(lambda: has_recorded_ids(directory), 20)
    for process in [nodes.processes[follower], *tracers]:
        process.kill()
    support.kill_nodes(nodes, nodes.nodes)

    support.copy_directories(nodes, nodes.pages, "copies", ".")
    for name in set(nodes.logs) - {follower}:
        shutil.rmtree(Path(nodes.directory, name, "data"))
        shutil.copytree(directory, Path(nodes.directory, name, "data"))
    directories = [Path(nodes.directory, name) for name in nodes.logs]
    subprocess.run([cluster.BINARY, "mark-restored", *directories], check=True)
    support.start_nodes(nodes, nodes.nodes)
    restored_balance = support.read_number(nodes, "primary", 7)
    assert IS_CONTROL or restored_balance == 100, f"{restored_balance=}"
    support.kill_nodes(nodes, nodes.nodes)

    cluster.BINARY = os.environ["PORTHOLD_BIN"]
    support.start_nodes(nodes, nodes.nodes)
    reply = support.call_with_retry(nodes, "primary", *DEPOSIT)
    balance = support.read_number(nodes, "primary", 7)
print(f"expected: balance=105; actual: {balance=} is_old_lsn={reply == deposit_lsn} {reply=}")
sys.exit(balance != 105)
