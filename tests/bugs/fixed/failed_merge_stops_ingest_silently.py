"""A page node whose disk has no room for its largest merge stops ingest, and stays `running` and ready.

Another file leaves 40 MiB free, which holds every flush. With --control that file is absent.
"""

import os
import shutil
import time

import cluster
from pages_support import (
    IS_CONTROL,
    MIB,
    commit_operations,
    enter_mount_namespace,
    get_directory,
    get_metric,
    get_state,
    limit_disks,
    report_result,
    require_setup,
    wait_until_durable,
    write_pages,
)

PAGE_COUNT, FREE_BYTES, MAX_RUNS = 12_800, 40 * MIB, 64

enter_mount_namespace()
options = [
    "--replicas",
    0,
    "--retention",
    "1s",
    "--set",
    "max_staleness=1s",
    "--set",
    "log_retention=1s",
]
with cluster.Cluster(*options) as nodes, limit_disks(nodes, ["page-1"], 1024 * MIB):
    nodes.create()
    directory = get_directory(nodes, "page-1")
    # The pin only delays the merge of the overwritten pages until the disk is nearly full.
    pin = nodes.connect("primary").call(
        "SNAPSHOT.PIN", write_pages(nodes, 0, PAGE_COUNT, 1), 600_000
    )
    require_setup(isinstance(pin, int), f"pin={pin}")
    for value in (2, 3):
        end_lsn = write_pages(nodes, 0, PAGE_COUNT, value)
    require_setup(wait_until_durable(nodes, nodes.pages, end_lsn), "no flush")
    time.sleep(4)
    if not IS_CONTROL:
        with open(os.path.join(directory, "other-file"), "wb") as file:
            os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - FREE_BYTES)
    nodes.connect("primary").call("SNAPSHOT.UNPIN", pin)
    deadline, durable_lsn, advanced_at, states = time.monotonic() + 150, 0, time.monotonic(), set()
    while time.monotonic() < min(deadline, advanced_at + 20):
        end_lsn = commit_operations(nodes, "ADD", 100_000, 0, 1)
        if (lsn := get_metric(nodes, "page-1", "durable_lsn")) > durable_lsn:
            durable_lsn, advanced_at, states = lsn, time.monotonic(), set()
        states.add(get_state(nodes, "page-1"))
        time.sleep(0.2)
    require_setup(IS_CONTROL or nodes.search_logs("cannot merge runs"), "no merge failed")
    stalled_seconds = round(time.monotonic() - advanced_at)
    report_result(
        stalled_seconds < 20 or "failed" in states,
        "the durable LSN advances, or the node reports failed",
        f"stalled_seconds={stalled_seconds} states={states} is_ready={bool(nodes.get_admin('page-1', '/ready'))} "
        f"runs={get_metric(nodes, 'page-1', 'runs')} failed_flushes={get_metric(nodes, 'page-1', 'failed_flushes')} "
        f"free_mib={shutil.disk_usage(directory).free // MIB}",
    )
