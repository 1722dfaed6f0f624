#!/usr/bin/env python3
"""tikv/tikv 17256: deleting all data must free the disks, although few writes follow."""

import contextlib
import os
import subprocess
import time
import uuid
from pathlib import Path

from local_cluster import Cluster, Connection, ServerError, exit_with_result, get_binary


def wait_until(predicate, timeout_s: float) -> bool:
    """Poll predicate until it is true. Connection and server errors count as false."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        with contextlib.suppress(OSError, ServerError):
            if predicate():
                return True
        time.sleep(0.1)
    return False


def try_call(address: str, *arguments, timeout_s: float = 10.0):
    """Send one command on a new connection, and return its reply or its exception."""
    try:
        connection = Connection(address, timeout_s)
        with connection.socket, connection.reader:
            return connection.call(*arguments)
    except (OSError, ServerError) as error:
        return error


def try_commit(address: str, page: int = 7) -> bool:
    return isinstance(try_call(address, "TXN.COMMIT", uuid.uuid4().hex, "ADD", page, 0, 1), int)


def write_random_pages(address: str, first_page: int, page_count: int) -> int:
    """Fill page_count pages with random bytes, 128 in each commit, and return the last LSN."""
    connection = Connection(address, 40)
    for start in range(first_page, first_page + page_count, 128):
        operations = [
            item
            for page in range(start, start + 128)
            for item in ("WRITE", page, 0, os.urandom(8192))
        ]
        lsn = connection.call("TXN.COMMIT", uuid.uuid4().hex, "TIMEOUT", 30000, *operations)
    return lsn


def measure_mebibytes(directory: Path) -> int:
    return int(
        subprocess.run(["du", "-sm", directory], capture_output=True, text=True).stdout.split()[0]
    )


options = [
    "--replicas",
    "0",
    "--retention",
    "2s",
    "--set",
    "log_retention=2s",
    "--set",
    "max_staleness=1s",
]
with Cluster(get_binary(), *options) as cluster:
    primary = cluster.addresses["primary"]
    write_random_pages(primary, 0, 38400)
    time.sleep(10)

    def measure_disks():
        return {
            name: measure_mebibytes(Path(cluster.directory, name))
            for name in ("page-0", "page-1", "log-0")
        }

    before = measure_disks()
    assert isinstance(try_call(primary, "TXN.COMMIT", "drop", "DISCARD", 0, 38400), int), (
        "DISCARD failed"
    )
    is_freed = wait_until(
        lambda: try_commit(primary, 50000)
        and all(measure_disks()[name] < 30 for name in ("page-0", "page-1")),
        75,
    )
    after = measure_disks()
exit_with_result(
    is_freed, f"MiB before DISCARD {before}, after it {after} (retention=2s, waited up to 75 s)"
)
