"""Shared functions of the cache scripts."""

import itertools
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
