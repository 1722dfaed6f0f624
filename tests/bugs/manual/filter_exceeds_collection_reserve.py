"""A disk that a pin has filled with 8-byte writes stays full after UNPIN.

The writes slow down as the disk fills, so that a flush is small beside the data, as in a large shard.
The order of merges depends on timing. With --control, the same amount is written without a pin.
"""

import itertools
import shutil

import cluster
import support
from pages_support import (
    IS_CONTROL,
    commit_operations,
    enter_mount_namespace,
    get_directory,
    get_state,
    limit_disks,
    report_result,
    require_setup,
    wait_until_durable,
)

PAGE_COUNT, COMMIT_PAGE_COUNT = 100_000, 500
DATA_BYTES = 31 * PAGE_COUNT
DISK_BYTES = 7 * DATA_BYTES
# Over twice the size of a write in a memtable.
FREE_BYTES_PER_WRITE = 170
PAGES = itertools.cycle(range(PAGE_COUNT))


def write_balances(nodes, write_count):
    for _ in range(max(1, write_count // COMMIT_PAGE_COUNT)):
        pages = itertools.islice(PAGES, COMMIT_PAGE_COUNT)
        writes = [word for page in pages for word in ("WRITE", page, 0, "12345678")]
        lsn = commit_operations(nodes, *writes)
    return lsn


enter_mount_namespace()
options = ["--replicas", 0, "--retention", "1s", "--set", "max_staleness=500ms"]
with cluster.Cluster(*options) as nodes, limit_disks(nodes, ["page-0"], DISK_BYTES):
    directory = get_directory(nodes.create(), "page-0")
    lsn = write_balances(nodes, PAGE_COUNT)
    if IS_CONTROL:
        lsn = write_balances(nodes, 5 * PAGE_COUNT)
    else:
        pin = support.call_with_retry(nodes, "primary", "SNAPSHOT.PIN", lsn, 3_600_000)
        require_setup(isinstance(pin, int), f"pin reply={pin}")
        while get_state(nodes, "page-0") != "failed":
            if wait_until_durable(nodes, ["page-0"], lsn, 1):
                spare_bytes = shutil.disk_usage(directory).free - DATA_BYTES * 9 // 8
                lsn = write_balances(nodes, spare_bytes // FREE_BYTES_PER_WRITE)
        reply = support.call_with_retry(nodes, "primary", "SNAPSHOT.UNPIN", pin)
        require_setup(reply == "OK", f"unpin reply={reply}")
    report_result(
        wait_until_durable(nodes, ["page-0"], lsn, 25),
        "page-0 resumes without the pin",
        f"state={get_state(nodes, 'page-0')} free_bytes={shutil.disk_usage(directory).free} "
        f"{DATA_BYTES=} failed_merge_count={len(nodes.search_logs('cannot merge runs'))}",
    )
