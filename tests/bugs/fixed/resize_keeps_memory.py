"""CACHE.RESIZE to a smaller size keeps the memory that was committed ahead of use.

The replica has pinned workers, as on a host of its own, so it commits its whole cache at start-up.
The control fills the cache before the resize, so no committed frame is unused.
"""

import os

from cache_support import IS_CONTROL, MIB, read_pages, report_result, require, wait_until
from cluster import Cluster

CACHE_MIB, RESIZED_MIB, LOG_MEMORY_MIB, OVERHEAD_MIB = 1024, 32, 16, 128
with Cluster(
    "--replicas", 1, "--cache-size", f"{CACHE_MIB}MiB", "--log-memory", f"{LOG_MEMORY_MIB}MiB"
) as cluster:
    text, cpus = open(cluster.file).read(), sorted(os.sched_getaffinity(0))[-2:]
    open(cluster.file, "w").write(
        text.replace('name = "replica-0"', f'name = "replica-0"\nprocess.worker_cpus = {cpus}')
    )
    cluster.create()
    replica = cluster.connect("replica-0", 60)
    read_pages(replica, range(0, 1000 * (125_000 if IS_CONTROL else 10_000), 1000))

    def is_committed():
        return cluster.get_metrics("replica-0").get("cache_uncommitted_bytes") == 0

    require(wait_until(is_committed, 60) is not None, "cache_uncommitted_bytes stays above 0")
    print("before:", cluster.get_memory_mib("replica-0"))
    require(replica.call("CACHE.RESIZE", f"{RESIZED_MIB}MiB") == "OK", "CACHE.RESIZE was refused")
    limit_mib = RESIZED_MIB + LOG_MEMORY_MIB + OVERHEAD_MIB
    wait_until(lambda: cluster.get_memory_mib("replica-0")["VmRSS"] <= limit_mib, 10)
    resident_mib = cluster.get_memory_mib("replica-0")["VmRSS"]
    file_mib = (
        sum(os.stat(path).st_blocks * 512 for path in cluster.list_shared_files("replica-0")) // MIB
    )
    report_result(
        max(resident_mib, file_mib) <= 1.5 * limit_mib,
        f"about {limit_mib} MiB at most after CACHE.RESIZE {RESIZED_MIB}MiB",
        f"resident_mib={resident_mib} shared_file_mib={file_mib}",
    )
