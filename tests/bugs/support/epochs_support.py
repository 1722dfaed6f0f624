"""Makes the log forget its old epochs."""

import support
from cluster import wait_until
from log_support import get_metric, write_log
from sqlite_support import connect_database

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


def forget_epochs(nodes, epoch_count):
    """Opens `epoch_count` epochs, truncates the log and stops the primary. Returns the last LSN."""
    nodes.kill_node("primary")
    open_epochs(nodes.file, epoch_count)
    nodes.start_node("primary")
    assert wait_until(nodes.find_primary, 60) is not None, "no primary"
    last_lsn = truncate_log(nodes)
    nodes.kill_node("primary")
    # The log forgets epochs only when another begins.
    open_epochs(nodes.file, 1)
    return last_lsn
