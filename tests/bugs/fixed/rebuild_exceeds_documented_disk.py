"""A copy with one damaged block never finishes its rebuild on a disk of the documented size.

With --control the node restarts with no runs instead, and rebuilds on the same disk.
"""

import itertools
import os
import time

import cluster
from pages_support import (
    IS_CONTROL,
    MIB,
    enter_mount_namespace,
    flip_bit,
    get_metric,
    get_state,
    limit_disks,
    list_runs,
    report_result,
    require_setup,
    wait_until_durable,
    wait_until_truncated,
    write_pages,
)

RATE_BYTES, PAGE_COUNT, STEP_PAGES = 16 * MIB, 49_152, 512
DATA_BYTES = PAGE_COUNT * cluster.PAGE_SIZE
HISTORY_BYTES = int(RATE_BYTES * (0.5 + 2 * 0.5))
DISK_BYTES = 3 * (DATA_BYTES + HISTORY_BYTES)

enter_mount_namespace()
options = [
    "--replicas",
    0,
    "--retention",
    "500ms",
    "--set",
    "max_staleness=500ms",
    "--set",
    "log_retention=1s",
]
with cluster.Cluster(*options) as nodes, limit_disks(nodes, ["page-0"], DISK_BYTES):
    nodes.create()
    write_pages(nodes, 0, PAGE_COUNT, 1)
    # Expired versions accumulate until they double the data. This stops shortly before that.
    deadline = time.monotonic() + 110

    def measure_disks():
        return [get_metric(nodes, name, "disk_bytes") for name in nodes.pages]

    for first_page in itertools.cycle(range(0, PAGE_COUNT, STEP_PAGES)):
        end_lsn = write_pages(nodes, first_page, STEP_PAGES, 2, RATE_BYTES)
        if min(measure_disks()) > 1.68 * DATA_BYTES:
            time.sleep(5)
            if min(measure_disks()) > 1.68 * DATA_BYTES:
                break
        require_setup(time.monotonic() < deadline, f"disk_bytes={measure_disks()}")
    require_setup(
        wait_until_durable(nodes, nodes.pages, end_lsn) and wait_until_truncated(nodes),
        "the log was not truncated",
    )
    require_setup(not nodes.search_logs("No space left"), "the disk was full before the fault")
    print(
        f"data_mib={DATA_BYTES // MIB} disk_mib={DISK_BYTES // MIB} used_mib={[size // MIB for size in measure_disks()]}"
    )
    nodes.kill_node("page-0")
    if IS_CONTROL:
        for path in list_runs(nodes, "page-0"):
            os.unlink(path)
    else:
        flip_bit(list_runs(nodes, "page-0")[0], 1000)
    nodes.start_node("page-0")

    def is_rebuilt():
        return (
            get_metric(nodes, "page-0", "rebuilds_total") > 0
            and get_state(nodes, "page-0") == "running"
        )

    seconds = cluster.wait_until(is_rebuilt, 50, 0.2)
    read_mib = int(open(f"/proc/{nodes.processes['page-1'].pid}/io").read().split()[1]) // MIB
    print(*nodes.search_logs("no other copy can supply")[-1:])
    report_result(
        seconds is not None,
        "page-0 rebuilds and is running",
        f"state={get_state(nodes, 'page-0')} rebuild_seconds={seconds} peer_read_mib={read_mib}",
    )
