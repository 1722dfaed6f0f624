"""A page node stays `failed` on a filled disk if each of its expired runs rewrites nearly all pages.

With --control, the other program leaves space for the data. The node is killed while it frees its
disk, and must then serve every page alone.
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
    read_uncached,
    report_result,
    wait_until_durable,
    write_pages,
)
from support import call_with_retry

PAGE_COUNTS = [4096, 4032, 3968, 3904, 3840, 1024]
FREE_BYTES = (64 if IS_CONTROL else 4) * MIB

enter_mount_namespace()
options = ["--replicas", 0, "--retention", "1s", "--set", "max_staleness=500ms"]
with cluster.Cluster(*options) as nodes, limit_disks(nodes, ["page-0"], 400 * MIB):
    lsn = write_pages(nodes.create(), 0, PAGE_COUNTS[0], 0)
    pin = call_with_retry(nodes, "primary", "SNAPSHOT.PIN", lsn, 3_600_000)
    assert isinstance(pin, int) and wait_until_durable(nodes, ["page-0"], lsn), pin
    directory = get_directory(nodes, "page-0")
    with open(f"{directory}/other-program", "wb") as file:
        # This leaves no space to merge the data with the history.
        os.posix_fallocate(file.fileno(), 0, 100 * MIB)
        for value in range(1, 5):
            lsn = write_pages(nodes, 0, PAGE_COUNTS[value], value)
        assert wait_until_durable(nodes, ["page-0"], lsn)
        full_bytes = get_metric(nodes, "page-0", "disk_bytes")
        nodes.kill_node("page-0", signal.SIGTERM)
        os.posix_fallocate(file.fileno(), 100 * MIB, shutil.disk_usage(directory).free - FREE_BYTES)
    lsn = write_pages(nodes, 0, PAGE_COUNTS[5], 5)
    nodes.start_node("page-0")
    if not IS_CONTROL:
        assert cluster.wait_until(lambda: get_state(nodes, "page-0") == "failed", 30) is not None
    assert call_with_retry(nodes, "primary", "SNAPSHOT.UNPIN", pin) == "OK"
    cluster.wait_until(lambda: get_metric(nodes, "page-0", "disk_bytes") < full_bytes, 30, 0.005)
    nodes.kill_node("page-0")
    nodes.start_node("page-0")
    if not wait_until_durable(nodes, ["page-0"], lsn, 40):
        report_result(False, "page-0 catches up", f"state={get_state(nodes, 'page-0')}")
    nodes.kill_node("page-1")
    expected = {page: value for value, count in enumerate(PAGE_COUNTS) for page in range(count)}
    wrong_count = sum(read_uncached(nodes, "primary", page) != expected[page] for page in expected)
    report_result(wrong_count == 0, "wrong_count=0", f"{wrong_count=}")
