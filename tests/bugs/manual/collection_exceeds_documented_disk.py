"""Overwrites of a shard whose data far exceeds its history fill a disk of the documented size."""

import itertools
import time

import cluster
from pages_support import (
    MIB,
    enter_mount_namespace,
    limit_disks,
    report_result,
    wait_until_durable,
    write_pages,
)

RATE_BYTES, PAGE_COUNT, STEP_PAGES = 16 * MIB, 32_768, 512
DISK_BYTES = 3 * (PAGE_COUNT * cluster.PAGE_SIZE + int(RATE_BYTES * (0.5 + 2 * 0.5)))
SETTINGS = ["--retention", "500ms", "--set", "max_staleness=500ms", "--set", "log_retention=1s"]

enter_mount_namespace()
with (
    cluster.Cluster("--replicas", 0, *SETTINGS) as nodes,
    limit_disks(nodes, ["page-0", "page-1"], DISK_BYTES),
):
    nodes.create()
    deadline = time.monotonic() + 120
    for first_page in itertools.cycle(range(0, PAGE_COUNT, STEP_PAGES)):
        end_lsn = write_pages(nodes, first_page, STEP_PAGES, 2, RATE_BYTES)
        if time.monotonic() > deadline or nodes.search_logs("No space left"):
            break
    is_durable = wait_until_durable(nodes, nodes.pages, end_lsn)
    lines = nodes.search_logs("No space left")
    report_result(is_durable and not lines, "no full disk", f"{is_durable=} errors={lines[:2]}")
