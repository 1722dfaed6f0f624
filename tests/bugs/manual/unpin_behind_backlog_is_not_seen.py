"""Page nodes whose disks a pin has filled never ingest the record that removes the pin.

Both copies are full, and one restarts. With --control, there is no pin.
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
    read_uncached,
    report_result,
    require_setup,
    wait_until_durable,
    write_pages,
)

RATE_BYTES, PAGE_COUNT, DISK_BYTES, HISTORY_BYTES = 16 * MIB, 128, 160 * MIB, 460 * MIB

enter_mount_namespace()
options = ["--replicas", 0, "--retention", "1s", "--set", "max_staleness=500ms"]
with cluster.Cluster(*options) as nodes, limit_disks(nodes, nodes.pages, DISK_BYTES):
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
        nodes.kill_node("page-0")
        nodes.start_node("page-0")
        reply = support.call_with_retry(nodes, "primary", "SNAPSHOT.UNPIN", pin)
        require_setup(reply == "OK", f"unpin reply={reply}")
    end_lsn = commit_operations(nodes, "ADD", 0, 0, 1)
    report_result(
        wait_until_durable(nodes, nodes.pages, end_lsn, 30)
        and read_uncached(nodes, "primary", 0) == value + 1,
        "both copies catch up without the pin",
        " ".join(
            f"{name}: state={get_state(nodes, name)} "
            f"horizon_lsn={get_metric(nodes, name, 'horizon_lsn')}"
            for name in nodes.pages
        ),
    )
