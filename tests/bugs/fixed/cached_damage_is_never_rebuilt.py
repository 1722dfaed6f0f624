"""A run whose damage is only in the kernel's page cache is taken back without end, never rebuilt.

page-0's device returns one wrong bit once, and the kernel caches it. page-0 detects the damage, and
has 5 s beside a healthy page-1 to repair it. Then page-1 stops. With --control the wrong bit is
evicted from the page cache. Requires root, for a loop device.
"""

import mmap
import os
import subprocess
import time
from pathlib import Path

import cluster
from pages_support import (
    IS_CONTROL,
    commit_operations,
    enter_mount_namespace,
    get_directory,
    get_metric,
    list_runs,
    read_uncached,
    report_result,
    require_setup,
    wait_until_durable,
    wait_until_truncated,
    write_pages,
)

MARKER = os.urandom(64)


def evict_runs(nodes):
    for path in list_runs(nodes, "page-0"):
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def cache_wrong_bit(nodes, image_path):
    """Reads the runs while the device has a flipped bit, and leaves the device intact."""
    evict_runs(nodes)
    with open(image_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
        offsets = []
        while (offset := image.find(MARKER, offsets[-1] if offsets else 0)) >= 0:
            image[offset] ^= 1
            offsets.append(offset)
        counts = [Path(path).read_bytes().count(MARKER) for path in list_runs(nodes, "page-0")]
        require_setup(offsets and not any(counts), f"offsets={offsets} counts={counts}")
        for offset in offsets:
            image[offset] ^= 1


enter_mount_namespace()
with cluster.Cluster(
    "--replicas", 1, "--retention", "1s", "--set", "max_staleness=1s", "--set", "log_retention=1s"
) as nodes:
    directory = get_directory(nodes, "page-0")
    image_path = f"{directory}.image"
    os.mkdir(directory)
    subprocess.run(["mkfs.ext4", "-q", image_path, "600M"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
    try:
        nodes.create()
        commit_operations(nodes, "ADD", 0, 0, 100, "WRITE", 0, 8, MARKER)
        end_lsn = write_pages(nodes, 1, 18_000, 1)
        require_setup(wait_until_durable(nodes, nodes.pages, end_lsn), "no flush")
        require_setup(wait_until_truncated(nodes), "the log was not truncated")
        time.sleep(8)
        nodes.kill_node("page-0")
        cache_wrong_bit(nodes, image_path)
        if IS_CONTROL:
            evict_runs(nodes)
        nodes.start_node("page-0")
        require_setup(nodes.wait_ready(30) is not None, f"unready={nodes.list_unready()}")

        # Only page-0 can answer this read, so it detects the damage.
        nodes.kill_node("page-1")
        read_uncached(nodes, "replica-0", 0, timeout=2)
        nodes.start_node("page-1")
        require_setup(nodes.wait_ready(30) is not None, f"unready={nodes.list_unready()}")
        time.sleep(5)

        nodes.kill_node("page-1")
        value = read_uncached(nodes, "replica-0", 0, timeout=8)
        report_result(
            value == 100,
            "value=100",
            f"value={value} damage_count={get_metric(nodes, 'page-0', 'damaged_stores_total')} "
            f"rebuild_count={get_metric(nodes, 'page-0', 'rebuilds_total')} "
            f"restore_count={len(nodes.search_logs('set aside is intact'))}",
        )
    finally:
        nodes.kill_node("page-0")
        subprocess.run(["umount", directory])
