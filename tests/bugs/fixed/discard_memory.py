#!/usr/bin/env python3
"""Measures a page node's resident size after DISCARDs of unwritten pages, once they are below the horizon.

Usage: discard_memory.py [TOTAL [COUNT [PER_COMMIT]]]. Exits with 1 if it stays above 400 MB plus 4% of the disk.
"""

import random
import sys
import time

from cluster import Cluster, wait_until

total, count, per_commit = map(int, sys.argv[1:] + ["1000000", "100", "1000"][len(sys.argv) - 1 :])
with Cluster(
    "--replicas",
    0,
    "--copies",
    1,
    "--retention",
    "1s",
    "--set",
    "max_staleness=1s",
    "--set",
    "log_retention=1s",
) as cluster:
    connection, generator = cluster.create().connect("primary", 60), random.Random(1)
    for index in range(total // per_commit):
        lsn = connection.call(
            "TXN.COMMIT",
            index,
            "TIMEOUT",
            30000,
            *[
                n
                for _ in range(per_commit)
                for n in ("DISCARD", generator.randrange(389_000_000), count)
            ],
        )
    for index in range(25):
        connection.call("TXN.COMMIT", f"idle-{index}", "ADD", 0, 0, 1)
        time.sleep(1)
    memory, disk_mib = (
        cluster.get_memory_mib("page-0"),
        int(cluster.get_metrics("page-0")["disk_bytes"]) >> 20,
    )
    cluster.kill_node("page-0")
    cluster.start_node("page-0")
    restart_seconds = wait_until(lambda: cluster.get_admin("page-0", "/ready"), 120)
    print(
        f"{total} DISCARDs of count={count}: log={lsn >> 20} MiB, page disk={disk_mib} MiB, resident 25 s later={memory['VmRSS']} MiB, "
        f"peak={memory['VmHWM']} MiB; restart {restart_seconds:.1f} s, resident={cluster.get_memory_mib('page-0')['VmRSS']} MiB"
    )
    sys.exit(memory["VmRSS"] > 400 + disk_mib * 0.04)
