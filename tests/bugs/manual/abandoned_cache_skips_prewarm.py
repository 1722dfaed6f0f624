"""A replica that was down for longer than log_retention neither keeps its cache nor prewarms.

The control deletes the shared memory file while the replica is down, as a reboot does.
"""

import os
import signal
import time

from cache_support import (
    IS_CONTROL,
    commit_operations,
    read_pages,
    report_result,
    require,
    start_until_ready,
    wait_for_truncation,
    wait_until,
    write_filler,
)
from cluster import Cluster

PAGES = range(0, 7_000_000, 1000)
with Cluster("--replicas", 1, "--cache-size", "64MiB", "--set", "log_retention=3s") as cluster:
    primary = cluster.create().connect("primary")
    read_pages(
        cluster.connect("replica-0"), range(100_000_000, 110_000_000, 1000)
    )  # Fills the cache.
    read_pages(cluster.connect("replica-0"), PAGES)
    time.sleep(1)
    cluster.kill_node("replica-0", signal.SIGTERM)
    require(
        os.path.exists(f"{cluster.directory}/replica-0/data/hot-pages"),
        "the replica saved no hot list",
    )
    stop_lsn = commit_operations(primary, "ADD", 1, 0, 1)
    write_filler(primary, 140)
    wait_for_truncation(cluster, stop_lsn)
    for path in cluster.list_shared_files("replica-0") if IS_CONTROL else []:
        os.unlink(path)

    start_until_ready(cluster, "replica-0")
    wait_until(lambda: cluster.get_metrics("replica-0").get("prewarm_loaded_lists_total"), 15)
    wait_until(lambda: cluster.get_metrics("replica-0").get("prewarm_pending_pages") == 0, 110)
    before = cluster.get_metrics("replica-0")
    read_pages(cluster.connect("replica-0"), PAGES)
    miss_count = int(
        cluster.get_metrics("replica-0")["cache_misses_total"] - before["cache_misses_total"]
    )
    report_result(
        miss_count < len(PAGES) / 2,
        f"most of {len(PAGES)} unchanged hot pages are kept or prewarmed",
        f"miss_count={miss_count} prewarm_loads={before['cache_prewarm_loads_total']:.0f} "
        f"cache_resident_pages={before['cache_resident_pages']:.0f}",
    )
