"""A page copy of a lost history rebuilds from another copy, and so deletes its runs, instead of failing.

The copy is one of three. It stays down for a restore, 1,100 epochs and a truncation, so the log forgets its epoch.
With --control, there are only 10 epochs.
"""

import os
from pathlib import Path

import support
from cluster import PAGE_SIZE, Cluster, wait_until
from epochs_support import RETENTION_OPTIONS, forget_epochs
from pages_support import (
    IS_CONTROL,
    commit_operations,
    get_directory,
    get_state,
    report_result,
    wait_until_durable,
)

EPOCH_COUNT = 10 if IS_CONTROL else 1100
START_COUNT = 20
LOST_DATA = os.urandom(PAGE_SIZE)


def keeps_runs(nodes):
    """Starts `page-0` from its saved directory. Returns whether it fails and still has `LOST_DATA`."""
    support.copy_directories(nodes, ["page-0"], "saved", ".")
    nodes.start_node("page-0")
    assert wait_until(lambda: get_state(nodes, "page-0") in ("running", "failed"), 60) is not None
    state = get_state(nodes, "page-0")
    nodes.kill_node("page-0")
    paths = Path(get_directory(nodes, "page-0"), "data").iterdir()
    is_kept = any(LOST_DATA in path.read_bytes() for path in paths)
    return state == "failed" and is_kept


support.load_extension()
os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster("--replicas", 0, "--copies", 3, "--cache-size", "16MiB", *RETENTION_OPTIONS) as nodes:
    lsn = commit_operations(nodes.create(), "ADD", 1000, 0, 1)
    assert wait_until_durable(nodes, nodes.pages, lsn)
    support.kill_nodes(nodes, nodes.nodes)
    restored_names = [*nodes.logs, "page-1", "page-2"]
    support.copy_directories(nodes, restored_names, ".", "copies")
    support.start_nodes(nodes, nodes.nodes)
    lsn = commit_operations(nodes, "WRITE", 2000, 0, LOST_DATA)
    assert wait_until_durable(nodes, nodes.pages, lsn)
    support.kill_nodes(nodes, nodes.nodes)
    support.copy_directories(nodes, ["page-0"], ".", "saved")
    support.copy_directories(nodes, restored_names, "copies", ".")
    support.mark_restored(nodes)
    support.start_nodes(nodes, [*restored_names, "primary"])
    assert wait_until(nodes.find_primary, 60) is not None, "no primary"
    forget_epochs(nodes, EPOCH_COUNT)
    # The subscription races with the history check, so one correct start proves nothing.
    kept_count = sum(keeps_runs(nodes) for _ in range(START_COUNT))
    report_result(kept_count == START_COUNT, f"kept_count={START_COUNT}", f"{kept_count=}")
