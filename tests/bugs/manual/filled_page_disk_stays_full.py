"""A page node stays `failed` on a disk that another program has filled, although most of its runs expired.

With --control, the other program leaves space for the data.
"""

import os
import shutil
import signal

import cluster
from pages_support import (
    IS_CONTROL,
    MIB,
    enter_mount_namespace,
    get_directory,
    get_metric,
    get_state,
    limit_disks,
    report_result,
    wait_until_durable,
    write_pages,
)
from support import call_with_retry

PAGE_COUNT, HISTORY_PAGE_COUNT = 4096, 16384
FREE_BYTES = (64 if IS_CONTROL else 4) * MIB

enter_mount_namespace()
options = ["--replicas", 0, "--retention", "1s", "--set", "max_staleness=500ms"]
with cluster.Cluster(*options) as nodes, limit_disks(nodes, ["page-0"], 400 * MIB):
    lsn = write_pages(nodes.create(), 0, PAGE_COUNT, 0)
    pin = call_with_retry(nodes, "primary", "SNAPSHOT.PIN", lsn, 3_600_000)
    assert isinstance(pin, int) and wait_until_durable(nodes, ["page-0"], lsn), pin
    directory = get_directory(nodes, "page-0")
    with open(f"{directory}/other-program", "wb") as file:
        # This leaves no space to merge the data with the history.
        os.posix_fallocate(file.fileno(), 0, 100 * MIB)
        page_count = 128
        for value in range(HISTORY_PAGE_COUNT // page_count):
            lsn = write_pages(nodes, 0, page_count, value)
        assert wait_until_durable(nodes, ["page-0"], lsn)
        nodes.kill_node("page-0", signal.SIGTERM)
        os.posix_fallocate(file.fileno(), 100 * MIB, shutil.disk_usage(directory).free - FREE_BYTES)
    lsn = write_pages(nodes, 0, 1024, 1)
    nodes.start_node("page-0")
    if not IS_CONTROL:
        assert cluster.wait_until(lambda: get_state(nodes, "page-0") == "failed", 30) is not None
    assert call_with_retry(nodes, "primary", "SNAPSHOT.UNPIN", pin) == "OK"
    report_result(
        wait_until_durable(nodes, ["page-0"], lsn, 40),
        "page-0 catches up without the pin",
        f"state={get_state(nodes, 'page-0')} "
        f"disk_mib={get_metric(nodes, 'page-0', 'disk_bytes') // MIB}",
    )
