"""Loses a deposit in a restore of a log disk that has the deposit's id, but not its record."""

import shutil
from pathlib import Path

import cluster
import support
from log_support import get_metric, has_recorded_ids, split_log_nodes, stall_segment_writes, write_log
from sqlite_support import IS_CONTROL, pause_nodes

DEPOSIT = ("TXN.COMMIT", "deposit", "ADD", 7, 0, 5)


def restore_lagging_disk(nodes):
    """Stops `nodes`, and copies a follower's disk to every log node. Returns the deposit's LSN."""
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
    return deposit_lsn
