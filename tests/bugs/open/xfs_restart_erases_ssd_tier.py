"""On XFS with less free space than the tier's size (up to 8 GiB), every restart of a compute erases its SSD tier.

The new process repeats `fallocate` on the allocated file. XFS reserves the range's length before it looks at the extents, so that fails with
ENOSPC, and the tier then truncates the file to 0. 1.1 GiB is free, which is over the documented 1 GiB. `ssd_pages` still counts the lost pages.
Requires `mkfs.xfs` (xfsprogs). With --control, the file system is ext4.
"""

# trigger: depends on timing
import os
import signal
import subprocess
import sys
import tempfile

import cluster
import support

PAGE_COUNT = 2000
directory = tempfile.mkdtemp()
image_path = f"{directory}.image"
with open(image_path, "wb") as image:
    image.truncate(2800 << 20)
format_command = ["mkfs.ext4", "-q", "-m0"] if "--control" in sys.argv else ["mkfs.xfs", "-q"]
subprocess.run([*format_command, image_path], check=True)
# The loop device is freed when this script's mount namespace ends.
subprocess.run(["mount", "-o", "loop", image_path, directory], check=True)
options = ["--replicas", 0, "--shards", 1, "--fill-seed", 1, "--cache-size", "4MiB"]
options += ["--set", "ssd_cache_size=1536MiB", "--set", f"ssd_cache_directory={directory}"]
with cluster.Cluster(*options).create() as nodes:

    def get_metric(name):
        return int(nodes.get_metrics("primary").get(name, -1))

    def read_pages():
        connection = nodes.connect("primary")
        for index in range(PAGE_COUNT):
            connection.check_call("PAGE.READ", "TIMEOUT", 10000, index * 7919, 0, 8)

    def fill_tier():
        read_pages()
        return get_metric("ssd_pages") > PAGE_COUNT // 2

    assert cluster.wait_until(fill_tier, 60, 1) is not None, "the tier has too few pages"
    nodes.kill_node("primary", signal.SIGTERM)
    for path in nodes.list_shared_files("primary"):
        os.unlink(path)
    status = os.statvfs(directory)
    assert 1024 < (free_mib := status.f_bavail * status.f_frsize >> 20) < 1536, f"{free_mib=}"
    nodes.start_node("primary")
    assert cluster.wait_until(lambda: get_metric("ssd_serving") == 1, 30) is not None, "the tier does not serve"
    assert isinstance(support.call_with_retry(nodes, "primary", "TXN.COMMIT", "deposit", "ADD", 7919, 0, 1), int)
    write_metrics = ("ssd_written_bytes_total", "ssd_failed_writes_total")
    assert cluster.wait_until(lambda: any(map(get_metric, write_metrics)), 30) is not None, "the tier attempted no write"
    page_count = get_metric("ssd_pages")
    read_pages()
    read_count, failed_read_count = get_metric("ssd_reads_total"), get_metric("ssd_failed_reads_total")
    print(*nodes.search_logs("No space left")[:1])
subprocess.run(["umount", directory], check=True)
assert read_count + failed_read_count > 0, "no read asked the tier"
support.exit_with_result(failed_read_count == 0, f"expected: the tier survives a restart; actual: {free_mib=} {page_count=} {read_count=} {failed_read_count=}")
