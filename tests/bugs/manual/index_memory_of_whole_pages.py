"""Repeated whole-page writes cost the log's index about 2,000 bytes for each change, where the sizing rule gives 22.

With --control, the same number of writes is spread over so many pages that none changes three times in 64 MiB of log.
"""

import sys
import time

import cluster
from log_support import MIB, exit_with, get_metric, write_log

LOG_MIB, PAGES_PER_MIB, DOCUMENTED_BYTES = 1400, 128, 22
page_count = 8192 if "--control" in sys.argv else 2560

with cluster.Cluster("--replicas", 0, "--copies", 1, "--retention", "1s") as nodes:
    nodes.create()
    end_lsn = write_log(nodes, LOG_MIB, page_count)
    if (
        cluster.wait_until(
            lambda: all(
                get_metric(nodes, name, "log_indexed_lsn") >= end_lsn for name in nodes.logs
            ),
            30,
        )
        is None
    ):
        exit_with(2, "set-up failed: the log is not indexed")
    time.sleep(5)
    change_count = (end_lsn - get_metric(nodes, "log-0", "log_start_lsn")) // MIB * PAGES_PER_MIB
    index_bytes = get_metric(nodes, "log-0", "log_index_bytes")
    resident_bytes = max(get_metric(nodes, name, "resident_bytes") for name in nodes.logs)
    exit_with(
        int(index_bytes > 4 * DOCUMENTED_BYTES * change_count),
        f"expected: about {DOCUMENTED_BYTES} index bytes for each of change_count={change_count}, and resident_mb<={500 + DOCUMENTED_BYTES * change_count // 10**6}; "
        f"actual: {index_bytes // change_count} bytes each, index_mb={index_bytes // 10**6}, resident_mb={resident_bytes // 10**6}",
    )
