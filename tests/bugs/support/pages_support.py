"""Shared by the page service repros. PYTHONPATH must contain the directory of cluster.py."""

import contextlib
import glob
import json
import os
import random
import secrets
import shutil
import subprocess
import sys
import time

import cluster
import support

MIB = 1 << 20
PAGES_PER_COMMIT = 32
PADDING = random.Random(1).randbytes(cluster.PAGE_SIZE - 8)
IS_CONTROL = "--control" in sys.argv


def enter_mount_namespace():
    """Runs the script again in a private mount namespace, so that its mounts end with it."""
    if not os.environ.get("PAGES_HAS_MOUNT_NAMESPACE"):
        os.environ["PAGES_HAS_MOUNT_NAMESPACE"] = "1"
        options = ["--mount"] + ["--map-root-user"] * (os.getuid() != 0)
        os.execvp("unshare", ["unshare", *options, sys.executable, "-u", *sys.argv])


def get_directory(nodes, name):
    return os.path.join(nodes.directory, name)


@contextlib.contextmanager
def limit_disks(nodes, names, size_bytes):
    """Gives each node in `names` its own file system of `size_bytes`."""
    for name in names:
        os.mkdir(get_directory(nodes, name))
        subprocess.run(
            [
                "mount",
                "-t",
                "tmpfs",
                "-o",
                f"size={size_bytes}",
                "none",
                get_directory(nodes, name),
            ],
            check=True,
        )
    try:
        yield
    finally:
        for name in names:
            nodes.kill_node(name)
            subprocess.run(["umount", get_directory(nodes, name)])


def require_setup(is_reached, message):
    if not is_reached:
        print(f"set-up failed: {message}")
        sys.exit(2)


def report_result(is_correct, expected, actual):
    print(f"expected: {expected}; actual: {actual}")
    sys.exit(0 if is_correct else 1)


def commit_operations(nodes, *operations):
    reply = support.call_with_retry(
        nodes, "primary", "TXN.COMMIT", secrets.token_hex(8), "TIMEOUT", 10000, *operations
    )
    require_setup(isinstance(reply, int), f"commit reply={reply}")
    return reply


def write_pages(nodes, first_page, page_count, value, bytes_per_second=None):
    """Overwrites whole pages, each starting with the i64 `value`. Returns the last LSN."""
    data = value.to_bytes(8, "little") + PADDING
    for start in range(first_page, first_page + page_count, PAGES_PER_COMMIT):
        started_at = time.monotonic()
        pages = range(start, min(start + PAGES_PER_COMMIT, first_page + page_count))
        lsn = commit_operations(
            nodes, *[word for page in pages for word in ("WRITE", page, 0, data)]
        )
        if bytes_per_second:
            time.sleep(
                max(0, started_at + len(pages) * len(data) / bytes_per_second - time.monotonic())
            )
    return lsn


def get_metric(nodes, name, metric):
    return int(nodes.get_metrics(name).get(metric, -1))


def get_state(nodes, name):
    return json.loads(nodes.get_admin(name, "/status", 3) or "{}").get("state")


def list_runs(nodes, name):
    return sorted(glob.glob(os.path.join(get_directory(nodes, name), "data", "*.run")))


def wait_until_durable(nodes, names, lsn, timeout=30):
    return (
        cluster.wait_until(
            lambda: all(get_metric(nodes, name, "durable_lsn") >= lsn for name in names),
            timeout,
            0.2,
        )
        is not None
    )


def wait_until_truncated(nodes, timeout=30):
    return (
        cluster.wait_until(
            lambda: all(get_metric(nodes, name, "log_start_lsn") > 0 for name in nodes.logs),
            timeout,
            0.2,
        )
        is not None
    )


def flip_bit(path, offset):
    with open(path, "r+b") as file:
        byte = os.pread(file.fileno(), 1, offset)[0]
        os.pwrite(file.fileno(), bytes([byte ^ 1]), offset)
        os.fsync(file.fileno())


def read_uncached(nodes, name, page, timeout=15):
    """Returns the i64 at offset 0 of `page` after clearing the cache of `name`, or the last error."""
    support.call_with_retry(nodes, name, "CACHE.CLEAR", timeout=timeout)
    reply = support.call_with_retry(
        nodes, name, "PAGE.READ", "FORMAT", "I64", page, 0, 8, timeout=timeout
    )
    return reply if isinstance(reply, cluster.ReplyError) else int(reply[1][1])


def restore_after_flush(nodes):
    """Returns whether the durable LSN of `page-0` is unconfirmed. If so, that node stays stopped."""
    lsn = write_pages(nodes, 1000, 1, 7)
    while (durable_lsn := get_metric(nodes, "page-0", "durable_lsn")) < lsn:
        write_pages(nodes, 1000, 1, 7)
    source_name = nodes.find_log_leader()
    if source_name is None:
        return False
    for process in nodes.processes.values():
        process.kill()
    support.kill_nodes(nodes, nodes.nodes)
    for name in set(nodes.logs) - {source_name}:
        shutil.rmtree(f"{nodes.directory}/{name}/data")
        shutil.copytree(f"{nodes.directory}/{source_name}/data", f"{nodes.directory}/{name}/data")
    support.mark_restored(nodes)
    support.start_nodes(nodes, set(nodes.nodes) - {"page-0"})
    assert cluster.wait_until(nodes.find_primary, 60) is not None, "no primary"
    if str(support.read_number(nodes, "primary", 1000, "MIN", durable_lsn)).startswith("TOOOLD"):
        return True
    nodes.start_node("page-0")
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    return False
