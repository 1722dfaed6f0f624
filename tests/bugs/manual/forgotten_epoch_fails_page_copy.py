"""An intact page copy is `failed` instead of rebuilding, once a restored log has forgotten its epoch.

The copy is one of three. It stays down for a restore of one log disk, 1,100 epochs and a truncation.
With --control, there are only 10 epochs.
"""

import os

import support
from cluster import Cluster, wait_until
from log_support import get_metric, write_log
from pages_support import IS_CONTROL, get_state, report_result, restore_after_flush
from sqlite_support import connect_database

EPOCH_COUNT = 10 if IS_CONTROL else 1100
RETENTION_OPTIONS = ("--retention", "1s", "--set", "log_retention=2s")


def open_epochs(cluster_file, epoch_count):
    reader = connect_database(cluster_file, "timeout_ms=60000")
    for _ in range(epoch_count):
        connect_database(cluster_file, "role=primary&takeover=1&timeout_ms=60000").close()
    reader.close()


def truncate_log(nodes):
    """Moves the log's start and the horizon past every earlier epoch. Returns the last LSN."""
    first_lsn, last_lsn = write_log(nodes, 1), write_log(nodes, 70)

    def has_expired():
        reply = support.read_number(nodes, "primary", 1000, "AT", first_lsn)
        start_lsn = min(get_metric(nodes, name, "log_start_lsn") for name in nodes.logs)
        return str(reply).startswith("TOOOLD") and start_lsn > first_lsn

    assert wait_until(has_expired, 90) is not None, f"{first_lsn=} has not expired"
    return last_lsn


def rebuild_copy(nodes, last_lsn):
    """Starts `page-0` from its saved directory. Returns whether it reaches `last_lsn`."""
    nodes.kill_node("page-0")
    support.copy_directories(nodes, ["page-0"], "saved", ".")
    nodes.start_node("page-0")

    def has_diverged():
        lines = nodes.search_logs("this node has other records")
        return bool(lines) and get_state(nodes, "page-0") == "failed"

    def has_caught_up():
        return get_metric(nodes, "page-0", "lsn") >= last_lsn

    assert wait_until(lambda: has_diverged() or has_caught_up(), 60) is not None
    return has_caught_up()


support.load_extension()
os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster("--replicas", 0, "--copies", 3, "--cache-size", "16MiB", *RETENTION_OPTIONS) as nodes:
    nodes.create()
    assert any(restore_after_flush(nodes) for _ in range(40)), "every durable LSN was confirmed"
    nodes.kill_node("primary")
    open_epochs(nodes.file, EPOCH_COUNT)
    nodes.start_node("primary")
    assert wait_until(nodes.find_primary, 60) is not None, "no primary"
    last_lsn = truncate_log(nodes)
    nodes.kill_node("primary")
    # The log forgets epochs only when another begins.
    open_epochs(nodes.file, 1)
    support.copy_directories(nodes, ["page-0"], ".", "saved")
    # The rebuild can begin before the history check ends, so one correct start proves nothing.
    start_index = next((index for index in range(30) if not rebuild_copy(nodes, last_lsn)), None)
    state = get_state(nodes, "page-0")
    report_result(start_index is None, "state='running'", f"{state=} {start_index=}")
