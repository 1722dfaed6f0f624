"""Every kind of node aborts when it needs a blocking thread and cannot create one.

Tokio's `spawn_blocking` panics if its pool is empty and no thread can start, and a pool's threads end
after 10 s without work. A replica aborts at its SSD tier's first write, and the others at SIGTERM.

--control: the limit is not lowered.
"""

import signal
import sys
import time

from cluster import wait_until
from sqlite_support import IS_CONTROL
from thread_limit_support import create_unprivileged_cluster, forbid_new_threads

POOL_IDLE_SECONDS = 14
PAGE_COUNT = 2048
OPTIONS = "--replicas", 1, "--cache-size", "2MiB", "--set", "ssd_cache_size=16MiB"

with create_unprivileged_cluster(*OPTIONS) as nodes:
    primary = nodes.connect("primary")
    for first_page in range(0, PAGE_COUNT, 64):
        pages = range(first_page, first_page + 64)
        operations = [word for page in pages for word in ("ADD", page, 0, 1)]
        primary.check_call("TXN.COMMIT", f"fill-{first_page}", "TIMEOUT", 10_000, *operations)
    time.sleep(POOL_IDLE_SECONDS)
    if not IS_CONTROL:
        for name in "replica-0", "log-0", "page-0":
            forbid_new_threads(nodes.processes[name])
    replica = nodes.processes["replica-0"]

    def has_exited_or_used_ssd():
        for first_page in range(0, PAGE_COUNT, 64):
            pages = range(first_page, first_page + 64)
            slices = [word for page in pages for word in (page, 0, 8)]
            nodes.try_call("replica-0", "PAGE.READ", *slices)
        return replica.poll() or nodes.get_metrics("replica-0").get("ssd_written_bytes_total")

    assert wait_until(has_exited_or_used_ssd, 60) is not None, "the SSD tier wrote nothing"
    exit_codes = [nodes.kill_node(name, signal.SIGTERM) for name in ("replica-0", "log-0", "page-0")]
    panic_count = len(nodes.search_logs("can't spawn worker thread"))
print(f"expected: exit_codes=[0, 0, 0]; actual: {panic_count=} {exit_codes=}")
sys.exit(any(exit_codes))
