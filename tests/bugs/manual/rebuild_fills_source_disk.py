"""A slow rebuild keeps the source's replaced runs open, and fills the disk of the only intact copy.

page-1 has 3.5 times data plus history, where three times is documented. page-0 loses its disk, and
rebuilds over a slow link while pages are overwritten. With --control page-0 stays down instead.
"""

import os
import shutil
from pathlib import Path

import cluster
from pages_support import (
    IS_CONTROL,
    MIB,
    enter_mount_namespace,
    get_directory,
    limit_disks,
    report_result,
    require_setup,
    wait_until_durable,
    wait_until_truncated,
    write_pages,
)

RATE_BYTES, PAGE_COUNT, STEP_PAGES, LINK_KILOBITS = 8 * MIB, 12_288, 256, 8000
DATA_BYTES = PAGE_COUNT * cluster.PAGE_SIZE
DISK_BYTES = int(3.5 * (DATA_BYTES + RATE_BYTES * (0.5 + 2 * 0.5)))
SETTINGS = ["--retention", "500ms", "--set", "max_staleness=500ms", "--set", "log_retention=1s"]


def measure_removed_bytes(process):
    """Returns the size of the removed files that `process` has open."""
    sizes = {}
    for path in Path(f"/proc/{process.pid}/fd").iterdir():
        try:
            if os.readlink(path).endswith(".partial (deleted)"):
                sizes[path.stat().st_ino] = path.stat().st_size
        except FileNotFoundError:
            pass
    return sum(sizes.values())


enter_mount_namespace()
with (
    cluster.Cluster("--replicas", 0, "--shards", 1, *SETTINGS, has_network=True) as nodes,
    limit_disks(nodes, ["page-1"], DISK_BYTES),
):
    nodes.create()
    write_pages(nodes, 0, PAGE_COUNT, 1, 4 * RATE_BYTES)
    end_lsn = write_pages(nodes, 0, PAGE_COUNT * 3 // 4, 2, 2 * RATE_BYTES)
    require_setup(wait_until_durable(nodes, nodes.pages, end_lsn), "no flush")
    require_setup(wait_until_truncated(nodes), "the log was not truncated")
    require_setup(not nodes.search_logs("No space left"), "the disk was full before the fault")
    nodes.kill_node("page-0")
    shutil.rmtree(get_directory(nodes, "page-0"))
    nodes.network.set_egress_rate("page-1", LINK_KILOBITS)
    if not IS_CONTROL:
        nodes.start_node("page-0")
    removed_bytes = 0
    for first_page in [*range(0, PAGE_COUNT, STEP_PAGES)] * 3:
        write_pages(nodes, first_page, STEP_PAGES, 3, RATE_BYTES)
        removed_bytes = max(removed_bytes, measure_removed_bytes(nodes.processes["page-1"]))
        if nodes.search_logs("No space left"):
            break
    lines = nodes.search_logs("No space left")
    print(*lines[:1])
    report_result(
        not lines,
        "page-1 has space",
        f"is_full={bool(lines)} disk_mib={DISK_BYTES // MIB} "
        f"removed_open_mib={removed_bytes // MIB}",
    )
