"""A page node's merge fills the Btrfs file system that it shares with a log node, which fails until it is restarted.

The layout is that of the deployment guide: db1 has log-0 and page-0, and db2 has log-1 and page-1. Both disks have over 1 GiB
free, so no node is low, but less than the data. A collection starts without a check that its output fits, writes until
ENOSPC, and repeats that every 10 s. A log write in that moment fails its node, which stays failed after the disk gets
more space. It needs mkfs.btrfs. With --control, they get that space before the merge.
"""

import glob
import os
import subprocess
import sys
import time

import cluster
import pages_support
import support
from pages_support import IS_CONTROL, MIB

DATA_MIB, DISK_MIB, FREE_MIB = 1700, 6000, 1400
HOSTS = {"db1": ["log-0", "page-0"], "db2": ["log-1", "page-1"]}
OPTIONS = "--replicas 0 --retention 2s --set max_staleness=1s --set log_retention=2s"


def mount_disk(path):
    """Mounts a file system on a loop device, which ends with the script's mount namespace."""
    os.mkdir(path)
    subprocess.run(["truncate", "-s", f"{DISK_MIB}M", f"{path}.img"], check=True)
    subprocess.run(["mkfs.btrfs", "-q", f"{path}.img"], check=True, stdout=subprocess.DEVNULL)
    subprocess.run(["mount", "-o", "loop,discard", f"{path}.img", path], check=True)


def measure_free_mib(path):
    subprocess.run(["sync", "-f", path], check=True)
    status = os.statvfs(path)
    return status.f_bavail * status.f_frsize // MIB


def set_free_space(path):
    """Sizes the file `ballast` so that FREE_MIB remain."""
    cluster.wait_until(lambda: not glob.glob(f"{path}/page-*/data/*.partial"), 10)
    with open(f"{path}/ballast", "ab") as file:
        excess_bytes = (measure_free_mib(path) - FREE_MIB) * MIB
        if excess_bytes > 0:
            os.posix_fallocate(file.fileno(), file.tell(), excess_bytes)
        else:
            file.truncate(file.tell() + excess_bytes)
    measure_free_mib(path)


def enlarge_disks(paths):
    for path in paths:
        os.unlink(f"{path}/ballast")
        measure_free_mib(path)


def commit_pages(nodes, timeout):
    """Commits 64 KiB after a pause, which gives under 20 MB/s."""
    writes = [word for page in range(8) for word in ("WRITE", page, 0, pages_support.PADDING)]
    time.sleep(0.003)
    return support.call_with_retry(nodes, "primary", "TXN.COMMIT", support.create_uuid_v7(), *writes, timeout=timeout)


with cluster.Cluster(*OPTIONS.split()) as nodes:
    paths = [f"{nodes.directory}/{host}" for host in HOSTS]
    for path, names in zip(paths, HOSTS.values()):
        mount_disk(path)
        for name in names:
            os.mkdir(f"{path}/{name}", 0o700)
            os.symlink(f"{path}/{name}", f"{nodes.directory}/{name}")
    nodes.create()
    # The pin only fixes the time of the collection, which is due whenever the data has doubled.
    pin = nodes.try_call("primary", "SNAPSHOT.PIN", commit_pages(nodes, 10), 600_000)
    for first_page in range(0, DATA_MIB * 128, 12_800):
        list(map(set_free_space, paths))
        lsn = pages_support.write_pages(nodes, 1000 + first_page, 12_800, 1, 100 * MIB)
    assert pages_support.wait_until_durable(nodes, nodes.pages, lsn, 120)
    list(map(set_free_space, paths))
    free_mib = list(map(measure_free_mib, paths))
    assert min(free_mib) > 1100 and min(free_mib) < DATA_MIB and nodes.is_running(), (free_mib, nodes.get_states())
    if IS_CONTROL:
        enlarge_disks(paths)
    assert support.call_with_retry(nodes, "primary", "SNAPSHOT.UNPIN", pin) == "OK"
    started_at, failed_names = time.monotonic(), []
    while time.monotonic() < started_at + (30 if IS_CONTROL else 90) and not failed_names:
        all(isinstance(commit_pages(nodes, 0), int) for _ in range(50))
        failed_names = [name for name in nodes.logs if pages_support.get_state(nodes, name) == "failed"]
    elapsed_s = time.monotonic() - started_at
    if not IS_CONTROL:
        enlarge_disks(paths)
    time.sleep(10)
    failed_names = [name for name in nodes.logs if pages_support.get_state(nodes, name) == "failed"]
    print(*nodes.search_logs("log node has failed"), sep="\n")
    merge_failure_count = len(nodes.search_logs("cannot merge runs"))
print(
    "expected: no log node fails; "
    f"actual: {free_mib=} {merge_failure_count=} {failed_names=} {elapsed_s=:.0f}"
)
sys.exit(len(failed_names) > 0)
