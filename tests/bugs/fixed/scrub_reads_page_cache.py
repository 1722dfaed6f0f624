"""The scrub reads runs from the kernel's page cache, so it misses damage on the device.

One bit flips on page-0's device, and the scrub at a restart passes. Later page-0's machine reboots
(its file system is mounted again) and page-1's disk is lost. With --control the run is evicted from
the page cache before the scrub, which then repairs it. Requires root, for a loop device.
"""

import mmap
import os
import shutil
import subprocess
import time

import cluster
import support
from pages_support import (
    IS_CONTROL,
    MIB,
    commit_operations,
    enter_mount_namespace,
    get_directory,
    get_metric,
    get_state,
    list_runs,
    read_uncached,
    report_result,
    require_setup,
    wait_until_durable,
    wait_until_truncated,
    write_pages,
)

MARKER = os.urandom(64)


def run_program(*arguments):
    require_setup(
        subprocess.run(arguments, stdout=subprocess.DEVNULL).returncode == 0,
        f"arguments={arguments}",
    )


enter_mount_namespace()
with cluster.Cluster(
    "--replicas", 1, "--retention", "1s", "--set", "max_staleness=1s", "--set", "log_retention=1s"
) as nodes:
    directory = get_directory(nodes, "page-0")
    image_path = f"{directory}.image"
    os.mkdir(directory)
    run_program("mkfs.ext4", "-q", image_path, "600M")
    run_program("mount", "-o", "loop", image_path, directory)
    try:
        nodes.create()
        commit_operations(nodes, "ADD", 0, 0, 100, "WRITE", 0, 8, MARKER)
        require_setup(
            wait_until_durable(nodes, nodes.pages, write_pages(nodes, 1, 18_000, 1)), "no flush"
        )
        require_setup(wait_until_truncated(nodes), "the log was not truncated")
        time.sleep(12)
        nodes.kill_node("page-0")
        with open(image_path, "r+b") as file, mmap.mmap(file.fileno(), 0) as image:
            require_setup(image.find(MARKER) >= 0, "the page is not on the device")
            while (offset := image.find(MARKER)) >= 0:
                image[offset] ^= 1
        for path in list_runs(nodes, "page-0") if IS_CONTROL else []:
            with open(path, "rb") as file:
                os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        nodes.start_node("page-0")
        time.sleep(10)
        require_setup(nodes.wait_ready(30) is not None, f"unready={nodes.list_unready()}")
        counters = dict(
            line.split(": ") for line in open(f"/proc/{nodes.processes['page-0'].pid}/io")
        )
        print(
            f"scrubbed_mib={int(counters['rchar']) // MIB} device_read_mib={int(counters['read_bytes']) // MIB} "
            f"damaged_stores_total={get_metric(nodes, 'page-0', 'damaged_stores_total')}"
        )

        support.kill_nodes(nodes, nodes.pages)
        run_program("umount", directory)
        run_program("mount", "-o", "loop", image_path, directory)
        shutil.rmtree(get_directory(nodes, "page-1"))
        support.start_nodes(nodes, nodes.pages)
        value = read_uncached(nodes, "replica-0", 0)
        report_result(
            value == 100,
            "value=100",
            f"value={value} states={[get_state(nodes, name) for name in nodes.pages]}",
        )
    finally:
        nodes.kill_node("page-0")
        subprocess.run(["umount", directory])
