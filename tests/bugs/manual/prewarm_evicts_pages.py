"""The last round of a prewarm loads more pages than the cache has room for, and evicts pages that clients have read.

The replica restarts with its hot list and no shared memory, and clients read other pages meanwhile. In the control they read none.
"""

import os
import signal
import time

from cache_support import (
    IS_CONTROL,
    read_pages,
    report_result,
    require,
    start_until_ready,
    wait_until,
)
from cluster import Cluster

with Cluster(
    "--replicas",
    1,
    "--cache-size",
    "16MiB",
    "--fetch-delay",
    "5ms..5ms",
    "--set",
    "readahead=false",
) as cluster:
    cluster.create()
    eviction_counts = []
    for attempt in range(3):
        read_pages(cluster.connect("replica-0"), range(attempt, 3_000_000, 1000))
        time.sleep(1)
        cluster.kill_node("replica-0", signal.SIGTERM)
        for path in cluster.list_shared_files("replica-0"):
            os.unlink(path)
        start_until_ready(cluster, "replica-0")
        if not IS_CONTROL:
            read_pages(
                cluster.connect("replica-0"), range(500 + attempt, 203_000 + 37_000 * attempt, 1000)
            )
            require(
                cluster.get_metrics("replica-0")["cache_evictions_total"] == 0,
                "the prewarm ended before the reads",
            )

        def is_finished():
            return cluster.get_metrics("replica-0").get("prewarm_loaded_lists_total")

        require(wait_until(is_finished, 50) is not None, "the prewarm did not finish")
        eviction_counts.append(int(cluster.get_metrics("replica-0")["cache_evictions_total"]))
    report_result(
        not any(eviction_counts), "cache_evictions_total=0 after each prewarm", eviction_counts
    )
