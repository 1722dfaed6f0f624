"""A constant load with no fault fills page disks of the documented size.

With --control the disks are twice as large.
"""

import time

import cluster
from pages_support import (
    IS_CONTROL,
    MIB,
    enter_mount_namespace,
    get_state,
    limit_disks,
    report_result,
    write_pages,
)

RATE_BYTES, PAGE_COUNT, RETENTION_SECONDS, STALENESS_SECONDS = 2 * MIB, 256, 30, 5
DATA_BYTES = PAGE_COUNT * cluster.PAGE_SIZE
HISTORY_BYTES = RATE_BYTES * (RETENTION_SECONDS + 2 * STALENESS_SECONDS)
DISK_BYTES = 3 * (DATA_BYTES + HISTORY_BYTES) * (2 if IS_CONTROL else 1)

enter_mount_namespace()
with (
    cluster.Cluster("--replicas", 0, "--retention", f"{RETENTION_SECONDS}s") as nodes,
    limit_disks(nodes, nodes.pages, DISK_BYTES),
):
    nodes.create()
    started_at, failed_seconds = time.monotonic(), {}
    while time.monotonic() < started_at + 150 and len(failed_seconds) < len(nodes.pages):
        write_pages(nodes, 0, PAGE_COUNT, 1, RATE_BYTES)
        for name in nodes.pages:
            if get_state(nodes, name) == "failed":
                failed_seconds.setdefault(name, round(time.monotonic() - started_at))
    error_count = len(nodes.search_logs("No space left"))
    report_result(
        error_count == 0,
        f"a disk of {DISK_BYTES // MIB} MiB never fills",
        f"no_space_errors={error_count} failed_at_seconds={failed_seconds}",
    )
