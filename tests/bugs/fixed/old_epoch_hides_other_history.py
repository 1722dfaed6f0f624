"""A page copy of another history deletes its intact runs after a damaged one, if 1,024 epochs have passed.

Each open of a SQLite primary starts an epoch. The copy must fill a memtable within a second, so a
loaded machine can hide the bug. With --control, there are only 10 epochs.
"""

import os
from pathlib import Path

import cluster
import support
from pages_support import (
    IS_CONTROL,
    commit_operations,
    flip_bit,
    get_directory,
    get_metric,
    get_state,
    list_runs,
    report_result,
    wait_until_durable,
    write_pages,
)
from sqlite_support import connect_database

EPOCH_COUNT = 10 if IS_CONTROL else 1100
LOST_DATA = os.urandom(cluster.PAGE_SIZE)


def write_run(nodes, page_count, data):
    writes = [word for page in range(page_count) for word in ("WRITE", 2000 + page, 0, data)]
    lsn = commit_operations(nodes, *writes)
    assert wait_until_durable(nodes, nodes.pages, lsn)
    return lsn


support.load_extension()
os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with cluster.Cluster("--replicas", 0, "--shards", 1, "--cache-size", "16MiB") as nodes:
    # Runs of decreasing sizes are not merged.
    restored_lsn = write_run(nodes.create(), 512, os.urandom(cluster.PAGE_SIZE))
    support.kill_nodes(nodes, nodes.nodes)
    restored_names = [*nodes.logs, "page-1"]
    support.copy_directories(nodes, restored_names, ".", "copies")
    support.start_nodes(nodes, nodes.nodes)
    for page_count in (128, 32):
        write_run(nodes, page_count, os.urandom(cluster.PAGE_SIZE))
    write_run(nodes, 1, LOST_DATA)
    support.kill_nodes(nodes, nodes.nodes)
    first_path, *later_paths = [
        path
        for path in map(Path, list_runs(nodes, "page-0"))
        if int(path.stem.split("-")[1], 16) > restored_lsn
    ]
    assert any(LOST_DATA in path.read_bytes() for path in later_paths), f"{later_paths=}"
    flip_bit(first_path, first_path.stat().st_size - 10)
    support.copy_directories(nodes, restored_names, "copies", ".")
    support.mark_restored(nodes)
    support.start_nodes(nodes, restored_names)
    reader = connect_database(nodes.file, "timeout_ms=60000")
    for _ in range(EPOCH_COUNT):
        connect_database(nodes.file, "role=primary&takeover=1&timeout_ms=60000").close()
    reader.close()
    nodes.start_node("primary")
    write_pages(nodes, 10_000, 8192, 1)
    nodes.start_node("page-0")
    # The second flush starts after the first has removed its files.
    for _ in range(2):
        lsn = commit_operations(nodes, "ADD", 1000, 0, 1)

        def has_settled(lsn=lsn):
            has_failed = get_state(nodes, "page-0") == "failed"
            return has_failed or get_metric(nodes, "page-0", "durable_lsn") >= lsn

        assert cluster.wait_until(has_settled, 60) is not None
    nodes.kill_node("page-0")
    paths = Path(get_directory(nodes, "page-0"), "data").iterdir()
    is_kept = any(LOST_DATA in path.read_bytes() for path in paths)
    report_result(is_kept, "is_kept=True", f"{is_kept=}")
