"""Reads time out while one page copy's disk is slow, although the other copy is idle.

strace keeps every second read of page-0 out of the kernel's cache, and delays those. With --control, it adds no delay.
"""

import os
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, ReplyError, wait_until
from pages_support import IS_CONTROL, wait_until_durable, write_pages

PAGE_COUNT, PAGES_PER_READ, TIMEOUT_MS = 2048, 512, 3000


def delay_reads(pid):
    filters = ["-e", "trace=pread64,preadv2", "-e", "inject=preadv2:error=EAGAIN:when=1+2"]
    filters += [] if IS_CONTROL else ["-e", "inject=pread64:delay_enter=4s"]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *filters, "-p", str(pid)])

    def is_attached():
        paths = Path(f"/proc/{pid}/task").glob("*/status")
        try:
            return all("TracerPid:\t0\n" not in path.read_text() for path in paths)
        except OSError:
            return False

    assert wait_until(is_attached, 30) is not None, f"strace did not attach to {pid=}"
    return tracer


with Cluster("--replicas", 0, "--shards", 1) as nodes:
    assert wait_until_durable(nodes, nodes.pages, write_pages(nodes.create(), 0, PAGE_COUNT, 1))
    connection = nodes.connect("primary")
    tracer = delay_reads(nodes.processes["page-0"].pid)
    pages = range(0, PAGE_COUNT, PAGE_COUNT // PAGES_PER_READ)
    slices = [value for page in pages for value in (page, 0, 8)]
    started_at, read_count, failures = time.monotonic(), 0, []
    while (seconds := time.monotonic() - started_at) < 40:
        connection.call("CACHE.CLEAR")
        reply = connection.call("PAGE.READ", "TIMEOUT", TIMEOUT_MS, *slices)
        read_count += 1
        if isinstance(reply, ReplyError):
            failures.append((round(seconds), reply))
        time.sleep(0.1)
    tracer.kill()
    tracer.wait()
print(f"expected: no failure; actual: {read_count=} {failures=}")
sys.exit(bool(failures))
