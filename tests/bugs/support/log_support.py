"""Shared by the log service's repros. PYTHONPATH must contain the directory of cluster.py."""

import contextlib
import ctypes
import os
import random
import subprocess
import sys
from pathlib import Path

import cluster
from support import call_with_retry

MIB = 1 << 20
CLONE_NEWNS = 0x20000
GENERATOR = random.Random()


def exit_with(status, message):
    print(message, flush=True)
    sys.exit(status)


def create_page_commit(first_page, page_count, timeout_ms=10000):
    """Returns a commit that overwrites `page_count` whole pages with random bytes."""
    command = ["TXN.COMMIT", cluster.create_uuid7(GENERATOR), "TIMEOUT", timeout_ms]
    for page in range(first_page, first_page + page_count):
        command += ["WRITE", page, 0, GENERATOR.randbytes(cluster.PAGE_SIZE)]
    return command


def write_log(nodes, mebibytes, page_count=1024):
    """Commits `mebibytes` of whole pages, 1 MiB at a time, cycling over `page_count` pages. Returns the last LSN."""
    connection, reply = nodes.connect("primary", 30), 0
    for index in range(mebibytes):
        command = create_page_commit(1000 + index * 128 % page_count, 128)
        reply = connection.call(*command)
        if isinstance(reply, cluster.ReplyError):
            reply = call_with_retry(nodes, "primary", *command)
        if isinstance(reply, cluster.ReplyError):
            exit_with(2, f"set-up failed: commit index={index} got reply={reply}")
    connection.close()
    return reply


def commit_payment(nodes, timeout):
    return call_with_retry(
        nodes,
        "primary",
        "TXN.COMMIT",
        cluster.create_uuid7(GENERATOR),
        "ADD",
        7,
        0,
        1,
        timeout=timeout,
    )


def get_metric(nodes, name, metric):
    return int(nodes.get_metrics(name).get(metric, -1))


def split_log_nodes(nodes):
    """Returns the leader, and then the two followers."""
    cluster.wait_until(nodes.find_log_leader, 10)
    leader = nodes.find_log_leader()
    return leader, *(name for name in nodes.logs if name != leader)


@contextlib.contextmanager
def mount_small_disk(nodes, name, mebibytes):
    """Gives node `name` a tmpfs, in a private mount namespace. Call it before any thread or node starts."""
    path = os.path.join(nodes.directory, name)
    os.makedirs(path)
    if ctypes.CDLL(None).unshare(CLONE_NEWNS) != 0:
        exit_with(2, "set-up failed: unshare(CLONE_NEWNS) requires CAP_SYS_ADMIN")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(
        ["mount", "-t", "tmpfs", "-o", f"size={mebibytes}m,mode=700", "tmpfs", path], check=True
    )
    try:
        yield path
    finally:
        nodes.kill_node(name)
        subprocess.run(["umount", "--lazy", path])


def stall_segment_writes(pid):
    names = Path(f"/proc/{pid}/task").glob("*/comm")
    thread = next(path.parent for path in names if path.read_text() == "log-writer\n")
    options = ["-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_enter=500000000"]
    tracer = subprocess.Popen(["strace", *options, "-p", thread.name], stderr=subprocess.PIPE)
    assert b"attached" in tracer.stderr.readline()
    return tracer


def has_recorded_ids(directory):
    saved_at = (directory / "manifest").stat().st_mtime_ns
    return any(path.stat().st_mtime_ns < saved_at for path in directory.glob("archive-*.ids"))
