"""A page node whose disk a pin has filled stays `failed` after the pin is removed.

With --control, there is no pin.
"""

import cluster
import support
from pages_support import (
    IS_CONTROL,
    MIB,
    commit_operations,
    enter_mount_namespace,
    get_metric,
    get_state,
    limit_disks,
    report_result,
    require_setup,
    wait_until_durable,
    write_pages,
)

RATE_BYTES, PAGE_COUNT, DISK_BYTES = 8 * MIB, 4096, 160 * MIB
# The documented size is 3 * (32 MiB of data + 2 s of history), or 144 MiB.
HISTORY_BYTES = DISK_BYTES - 16 * MIB

enter_mount_namespace()
options = ["--replicas", 0, "--retention", "1s", "--set", "max_staleness=500ms"]
with cluster.Cluster(*options) as nodes, limit_disks(nodes, ["page-0"], DISK_BYTES):
    nodes.create()
    lsn = write_pages(nodes, 0, PAGE_COUNT, 0)
    if not IS_CONTROL:
        pin = support.call_with_retry(nodes, "primary", "SNAPSHOT.PIN", lsn, 3_600_000)
        require_setup(isinstance(pin, int), f"pin reply={pin}")
    for value in range(HISTORY_BYTES // (PAGE_COUNT * cluster.PAGE_SIZE)):
        write_pages(nodes, 0, PAGE_COUNT, value, RATE_BYTES)
    if not IS_CONTROL:
        has_failed = cluster.wait_until(lambda: get_state(nodes, "page-0") == "failed", 15)
        require_setup(has_failed is not None, "the disk of page-0 is not full")
        reply = support.call_with_retry(nodes, "primary", "SNAPSHOT.UNPIN", pin)
        require_setup(reply == "OK", f"unpin reply={reply}")
    end_lsn = commit_operations(nodes, "ADD", 0, 0, 1)
    is_caught_up = wait_until_durable(nodes, ["page-0"], end_lsn, 30 if IS_CONTROL else 8)
    report_result(
        is_caught_up,
        "page-0 catches up without the pin",
        f"state={get_state(nodes, 'page-0')} "
        f"disk_mib={get_metric(nodes, 'page-0', 'disk_bytes') // MIB} "
        f"horizon_lsn={get_metric(nodes, 'page-0', 'horizon_lsn')} "
        f"other_horizon_lsn={get_metric(nodes, 'page-1', 'horizon_lsn')}",
    )
