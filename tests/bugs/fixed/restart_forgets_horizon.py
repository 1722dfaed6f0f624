"""A page node that restarts within 2 * max_staleness of the log's last retention record never adopts that horizon.

The record is in its runs, so it is not replayed, and the horizon that waited for its grace period was only in memory.
While the database is idle, the node then never frees discarded data. With --control, it restarts after the grace period.
"""

import signal
import time

import cluster
import pages_support
from pages_support import MIB

DATA_MIB = 100

with cluster.Cluster("--replicas", 0, "--retention", "2s").create() as nodes:

    def measure_disk_mib(name):
        return pages_support.get_metric(nodes, name, "disk_bytes") // MIB

    assert pages_support.wait_until_durable(
        nodes, nodes.pages, pages_support.write_pages(nodes, 0, DATA_MIB * 128, 1)
    )
    pages_support.commit_operations(nodes, "DISCARD", 0, DATA_MIB * 128)
    time.sleep(20 if pages_support.IS_CONTROL else 7)
    nodes.kill_node("page-0", signal.SIGTERM)
    nodes.start_node("page-0")
    assert nodes.wait_ready(30) is not None
    assert cluster.wait_until(lambda: measure_disk_mib("page-1") == 0, 30) is not None
    cluster.wait_until(lambda: measure_disk_mib("page-0") == 0, 30)
    disk_mib = measure_disk_mib("page-0")
pages_support.report_result(
    disk_mib == 0, "the restarted copy frees the discarded pages, as the other did", f"{disk_mib=}"
)
