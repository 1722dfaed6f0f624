"""A rebuild on a tight disk removes an intact run for one that is damaged in the source.

With --control the source is intact.
"""

import os
import shutil
import time

import cluster
from pages_support import (
    IS_CONTROL,
    MIB,
    enter_mount_namespace,
    flip_bit,
    get_directory,
    get_metric,
    limit_disks,
    list_runs,
    report_result,
    require_setup,
    wait_until_durable,
    wait_until_truncated,
    write_pages,
)

PAGE_COUNT, STEP_PAGES = 12_800, 512
SETTINGS = ["--retention", "1s", "--set", "max_staleness=500ms", "--set", "log_retention=1s"]


def find_later_run(nodes, name):
    paths = list_runs(nodes, name)[1:]
    return next((path for path in paths if os.path.getsize(path) > 2 * MIB), None)


enter_mount_namespace()
with cluster.Cluster("--replicas", 0, *SETTINGS) as nodes, limit_disks(nodes, ["page-0"], 1 << 30):
    nodes.create()
    write_pages(nodes, 0, PAGE_COUNT, 1)
    require_setup(wait_until_truncated(nodes), "the log was not truncated")
    while True:
        end_lsn = write_pages(nodes, 0, STEP_PAGES, 2)
        require_setup(wait_until_durable(nodes, nodes.pages, end_lsn), "no flush")
        time.sleep(5)
        if all(find_later_run(nodes, name) for name in nodes.pages):
            break
    nodes.kill_node("page-0")
    directory = get_directory(nodes, "page-0")
    # The copies get the same runs, whatever the times of their flushes.
    data_directory = os.path.join(directory, "data")
    for path in list_runs(nodes, "page-0"):
        os.unlink(path)
    for path in list_runs(nodes, "page-1"):
        shutil.copy(path, data_directory)
    with open(os.path.join(directory, "other-file"), "wb") as file:
        os.posix_fallocate(file.fileno(), 0, shutil.disk_usage(directory).free - MIB)
    intact_path = find_later_run(nodes, "page-0")
    flip_bit(list_runs(nodes, "page-0")[0], 1000)
    if not IS_CONTROL:
        flip_bit(find_later_run(nodes, "page-1"), 1000)
    nodes.start_node("page-0")
    seconds = cluster.wait_until(lambda: get_metric(nodes, "page-0", "rebuilds_total") > 0, 30)
    has_run = os.path.exists(intact_path)
    report_result(
        has_run and seconds is not None,
        "page-0 keeps the only intact copy of a run, and rebuilds",
        f"{has_run=} rebuild_seconds={seconds}",
    )
