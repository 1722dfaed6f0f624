"""After a brief write error on a disk with ample space, a page node stays `failed` for a whole collection.

strace delays each disk read, so that a small shard takes as long to merge as a large one.
With --control, no version has expired.
"""

import os
import subprocess
import time
from pathlib import Path

from cluster import Cluster, wait_until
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

PAGE_COUNT = 1024


def delay_reads(pid):
    filters = ["-e", "trace=pread64", "-e", "inject=pread64:delay_enter=20ms"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *filters, "-p", str(pid)])

    def is_attached():
        paths = Path(f"/proc/{pid}/task").glob("*/status")
        try:
            return all("TracerPid:\t0\n" not in path.read_text() for path in paths)
        except OSError:
            return False

    assert wait_until(is_attached, 30) is not None, f"strace did not attach to {pid=}"
    return tracer


def limit_inodes(directory, free_count):
    usage = os.statvfs(directory)
    options = f"remount,nr_inodes={usage.f_files - usage.f_ffree + free_count}"
    subprocess.run(["mount", "-o", options, directory], stderr=subprocess.DEVNULL)


def expire_versions(nodes, lsn):
    def is_expired():
        write_pages(nodes, PAGE_COUNT, 1, 0)
        reply = call_with_retry(nodes, "primary", "PAGE.READ", "AT", lsn, 0, 0, 0)
        return str(reply).startswith("TOOOLD")

    assert wait_until(is_expired, 60, 0.5) is not None, f"the horizon is below {lsn=}"
    # A page node applies a horizon after 2 * max_staleness.
    time.sleep(3)


def fail_flush(nodes):
    limit_inodes(get_directory(nodes, "page-0"), 0)
    write_pages(nodes, PAGE_COUNT, 1, 0)
    return get_state(nodes, "page-0") == "failed"


enter_mount_namespace()
retention = "1h" if IS_CONTROL else "1s"
options = ["--replicas", 0, "--shards", 1, "--retention", retention, "--set", "max_staleness=1s"]
with Cluster(*options) as nodes, limit_disks(nodes, ["page-0"], 1024 * MIB):
    # One commit is one run, so overwriting half of its pages makes no ordinary collection due.
    writes = [word for page in range(PAGE_COUNT) for word in ("WRITE", page, 0, os.urandom(8192))]
    lsn = call_with_retry(nodes.create(), "primary", "TXN.COMMIT", "data", *writes)
    assert wait_until_durable(nodes, ["page-0"], lsn)
    assert wait_until_durable(nodes, ["page-0"], write_pages(nodes, 0, PAGE_COUNT // 2, 1))
    if not IS_CONTROL:
        expire_versions(nodes, get_metric(nodes, "page-0", "durable_lsn"))
    tracer = delay_reads(nodes.processes["page-0"].pid)
    assert wait_until(lambda: fail_flush(nodes), 60, 0.5) is not None, "no flush failed"
    time.sleep(3)
    limit_inodes(get_directory(nodes, "page-0"), 10_000)
    is_durable = wait_until_durable(nodes, ["page-0"], write_pages(nodes, PAGE_COUNT, 1, 2), 15)
    state = get_state(nodes, "page-0")
    tracer.kill()
    tracer.wait()
    report_result(is_durable, "is_durable=True", f"{is_durable=} {state=}")
