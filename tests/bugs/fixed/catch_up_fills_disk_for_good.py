"""A page node with twice the documented disk size never catches up after an outage.

The load is constant. With --control the node stays up, and the same disk suffices.
"""

import cluster
from pages_support import (
    IS_CONTROL,
    MIB,
    enter_mount_namespace,
    get_metric,
    get_state,
    limit_disks,
    report_result,
    require_setup,
    wait_until_durable,
    write_pages,
)

RATE_BYTES, PAGE_COUNT, RETENTION_SECONDS, STALENESS_SECONDS = 8 * MIB, 256, 1, 4
DATA_BYTES = PAGE_COUNT * cluster.PAGE_SIZE
HISTORY_BYTES = RATE_BYTES * (RETENTION_SECONDS + 2 * STALENESS_SECONDS)
DISK_BYTES = 2 * 3 * (DATA_BYTES + HISTORY_BYTES)
BACKLOG_BYTES = 560 * MIB


def describe_node(nodes, end_lsn):
    metrics = nodes.get_metrics("page-0")
    return (
        f"state={get_state(nodes, 'page-0')} behind_mib={(end_lsn - int(metrics['durable_lsn'])) // MIB} "
        f"disk_mib={int(metrics['disk_bytes']) // MIB} horizon_lsn={int(metrics['horizon_lsn'])}"
    )


enter_mount_namespace()
options = [
    "--replicas",
    0,
    "--retention",
    f"{RETENTION_SECONDS}s",
    "--set",
    f"max_staleness={STALENESS_SECONDS}s",
    "--set",
    "log_retention=2s",
]
with cluster.Cluster(*options) as nodes, limit_disks(nodes, nodes.pages, DISK_BYTES):
    nodes.create()
    require_setup(
        wait_until_durable(nodes, nodes.pages, write_pages(nodes, 0, PAGE_COUNT, 0, RATE_BYTES)),
        "no flush",
    )
    if not IS_CONTROL:
        nodes.kill_node("page-0")
    for value in range(BACKLOG_BYTES // DATA_BYTES):
        end_lsn = write_pages(nodes, 0, PAGE_COUNT, value, RATE_BYTES)
    require_setup(
        wait_until_durable(nodes, ["page-1"], end_lsn), "page-1, which stayed up, is behind"
    )
    if not IS_CONTROL:
        nodes.start_node("page-0")
    is_caught_up = wait_until_durable(nodes, ["page-0"], end_lsn, 45)
    if not is_caught_up:
        print(f"45 s after the start, with no load: {describe_node(nodes, end_lsn)}")
        nodes.kill_node("page-0")
        nodes.start_node("page-0")
        is_caught_up = wait_until_durable(nodes, ["page-0"], end_lsn, 30)
    report_result(
        is_caught_up,
        f"page-0 catches up with data_mib={DATA_BYTES // MIB} on a disk of {DISK_BYTES // MIB} MiB",
        f"{describe_node(nodes, end_lsn)} log_start_lsn={get_metric(nodes, 'log-0', 'log_start_lsn')}",
    )
