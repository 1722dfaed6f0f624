"""A cluster that was never restored, with one log disk of its marked copy."""

import sys
from pathlib import Path

from cluster import wait_until
from support import call_with_retry, copy_directories, kill_nodes, mark_restored, start_nodes

OPTIONS = ("--replicas", 0, "--cache-size", "8MiB")


def commit_and_stop(nodes):
    start_nodes(nodes, nodes.nodes)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", "payment", "ADD", 1, 0, 10)
    elapsed = wait_until(lambda: nodes.get_metrics("log-2").get("lsn", 0) >= lsn, 60)
    assert elapsed is not None, f"log-2 lacks {lsn=}"
    # Without log-0, a commit needs the disk of log-2.
    nodes.kill_node("log-0")
    assert isinstance(call_with_retry(nodes, "primary", "TXN.COMMIT", "next", "ADD", 1, 0, 10), int)
    kill_nodes(nodes, nodes.nodes)


def install_disk_of_copy(original, copy):
    """Stops `original`, and gives its log-2 the disk of `copy`, or with --control an unmarked one."""
    kill_nodes(original, original.nodes)
    copy_directories(original, original.nodes, ".", copy.directory)
    copy_directories(original, ["log-2"], ".", "old")
    path = Path(copy.file)
    path.write_text(path.read_text().replace(copy.config["database"], original.config["database"]))
    mark_restored(copy)
    commit_and_stop(copy)
    commit_and_stop(original)

    copy_directories(original, ["log-2"], "old" if "--control" in sys.argv else copy.directory, ".")


def wait_for_refusal(original):
    """Returns True once log-0 or log-1 refuses its disk, or False once there is a primary."""

    def has_refused_current_disk():
        lines = original.search_logs("delete its directory")
        return any(not line.startswith("log-2") for line in lines)

    elapsed = wait_until(lambda: has_refused_current_disk() or original.find_primary(), 60)
    assert elapsed is not None, original.list_unready()
    return has_refused_current_disk()
