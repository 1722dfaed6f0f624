"""Log nodes whose disks another program has filled to the last byte stay `failed` after the space is freed.

It fills the leader's disk, and then every disk. With --control, no disk is filled.
"""

import contextlib
import json
import os
import secrets

import cluster
import pages_support
import support
from pages_support import IS_CONTROL, MIB

# Small and large payloads take different paths to the disk.
PAGE_COUNTS = [1, 40]
FULL_PATTERN = "no space left|No space left"
attempt_count, lsns_by_value = 0, {}


def locate_ballast(name):
    return f"{pages_support.get_directory(nodes, name)}/ballast"


def fill_disk(name):
    with open(locate_ballast(name), "ab", buffering=0) as file:
        status = os.statvfs(file.name)
        with contextlib.suppress(OSError):
            os.posix_fallocate(file.fileno(), file.tell(), status.f_bavail * status.f_frsize)
        with contextlib.suppress(OSError):
            while True:
                file.write(bytes(4096))


def try_commit(timeout_ms):
    """Returns whether a commit of new pages has succeeded."""
    global attempt_count
    attempt_count += 1
    data = attempt_count.to_bytes(8, "little") + pages_support.PADDING
    pages = range(100 * attempt_count, 100 * attempt_count + PAGE_COUNTS[attempt_count % 2])
    writes = [word for page in pages for word in ("WRITE", page, 0, data)]
    reply = nodes.try_call("primary", "TXN.COMMIT", secrets.token_hex(8), "TIMEOUT", timeout_ms, *writes)
    if isinstance(reply, int):
        lsns_by_value[attempt_count] = reply
    return isinstance(reply, int)


def fill_until_write_fails(name):
    previous_count = len(nodes.search_logs(FULL_PATTERN))

    def has_write_failed():
        fill_disk(name)
        try_commit(500)
        return len(nodes.search_logs(FULL_PATTERN)) > previous_count

    if not IS_CONTROL:
        assert cluster.wait_until(has_write_failed, 60) is not None, f"{name=} has space"


def free_disks(names):
    for name in [] if IS_CONTROL else names:
        os.unlink(locate_ballast(name))


def has_caught_up():
    if not try_commit(5000):
        return False
    lsn = lsns_by_value[attempt_count]

    def has_lsn(name):
        return json.loads(nodes.get_admin(name, "/status", 3) or "{}").get("lsn", 0) >= lsn

    return cluster.wait_until(lambda: all(map(has_lsn, nodes.logs)), 5) is not None and nodes.is_running()


with cluster.Cluster("--replicas", 0) as nodes, pages_support.limit_disks(nodes, nodes.logs, 1200 * MIB):
    nodes.create()
    leader = nodes.find_log_leader()
    fill_until_write_fails(leader)
    assert cluster.wait_until(lambda: try_commit(5000), 60) is not None, "one full disk stops commits"
    free_disks([leader])
    recoveries = [cluster.wait_until(has_caught_up, 60) is not None]
    if recoveries[0]:
        for name in nodes.logs:
            fill_until_write_fails(name)
        free_disks(nodes.logs)
        recoveries.append(cluster.wait_until(has_caught_up, 60) is not None)
    pages_support.require_setup(len(lsns_by_value) > 0, "no commit succeeded")
    if not all(recoveries):
        pages_support.report_result(False, "each node recovers", f"{recoveries=} {nodes.get_states()}")
    # A start verifies every frame.
    support.kill_nodes(nodes, nodes.logs)
    support.start_nodes(nodes, nodes.logs)
    assert cluster.wait_until(has_caught_up, 60) is not None, nodes.get_states()
    damage_count = len(nodes.search_logs("counts as lost"))
    lost_count = sum(support.read_number(nodes, "primary", 100 * value) != value for value in lsns_by_value)
pages_support.report_result(
    damage_count == lost_count == 0, "each node recovers, and has every commit", f"{damage_count=} {lost_count=}"
)
