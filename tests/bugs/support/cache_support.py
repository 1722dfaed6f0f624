"""Shared functions of the cache scripts."""

import itertools
import os
import sys
from cluster import ReplyError, wait_until

IS_CONTROL = "--control" in sys.argv
MIB = 1 << 20
commit_numbers = itertools.count()


def require(condition, message):
    """Exits with status 2 unless `condition` holds."""
    if not condition:
        print(f"set-up failed: {message}")
        sys.exit(2)


def report_result(is_correct, expected, actual):
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if is_correct else 1)


def call_with_retries(connection, *arguments):
    for _ in range(20):
        reply = connection.call(*arguments)
        if not isinstance(reply, ReplyError):
            return reply
    require(False, f"command={arguments[0]} reply={reply}")


def commit_operations(connection, *operations):
    return call_with_retries(
        connection, "TXN.COMMIT", f"commit-{next(commit_numbers)}", "TIMEOUT", 10000, *operations
    )


def write_filler(connection, mib_count, first_page=10_000_000):
    """Appends `mib_count` MiB to the log, by overwriting 128 pages from `first_page`."""
    for _ in range(mib_count):
        image = os.urandom(8192)
        lsn = commit_operations(
            connection,
            *[item for index in range(128) for item in ("WRITE", first_page + index, 0, image)],
        )
    return lsn


def read_pages(connection, pages):
    pages = list(pages)
    for start in range(0, len(pages), 250):
        call_with_retries(
            connection,
            "PAGE.READ",
            "TIMEOUT",
            10000,
            *[item for page in pages[start : start + 250] for item in (page, 0, 8)],
        )


def start_until_ready(cluster, name, *options):
    cluster.start_node(name, *options)
    require(
        wait_until(lambda: cluster.get_admin(name, "/ready"), 30, 0.01) is not None,
        f"node={name} is not ready",
    )


def run_fault(cluster, *arguments):
    status, output = cluster.run_command("fault", *arguments)
    require(status == 0, f"fault arguments={arguments} output={output}")


def wait_for_truncation(cluster, lsn, timeout=40):
    """Waits until no log node has the records up to `lsn`."""

    def is_truncated():
        return all(cluster.get_metrics(name).get("log_start_lsn", 0) > lsn for name in cluster.logs)

    require(wait_until(is_truncated, timeout, 0.5) is not None, f"the log still holds lsn={lsn}")
