"""A cluster that was never restored, beside the directories of a marked copy that has served."""

import signal
from pathlib import Path

from cluster import wait_until
from support import call_with_retry, copy_directories, kill_nodes, mark_restored, start_nodes

OPTIONS = ("--replicas", 0, "--shards", 1, "--cache-size", "8MiB")


def commit_deposit(nodes, commit_id, amount):
    """Commits, and waits until the page nodes and the primary have saved the position."""
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", commit_id, "ADD", 1, 0, amount)
    assert isinstance(lsn, int), f"{lsn=}"

    def is_saved(name):
        path = Path(nodes.directory, name, "data", "last-record")
        return path.exists() and int.from_bytes(path.read_bytes()[-16:-8], "little") >= lsn

    def is_applied(name):
        return nodes.get_metrics(name).get("lsn", 0) >= lsn

    assert wait_until(lambda: all(map(is_saved, [*nodes.pages, "primary"])), 30) is not None
    assert wait_until(lambda: all(map(is_applied, nodes.pages)), 30) is not None


def create_marked_copy(nodes):
    """Stops `nodes`, and leaves the directories of a copy with a balance of 5000 in `copy`."""
    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, nodes.nodes, ".", "original")
    mark_restored(nodes)
    start_nodes(nodes, nodes.nodes)
    commit_deposit(nodes, "copy", 5000)
    for name in nodes.pages:
        nodes.kill_node(name, signal.SIGTERM)
    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, nodes.nodes, ".", "copy")

    copy_directories(nodes, nodes.nodes, "original", ".")
    Path(nodes.file).write_text(nodes.full_text)
    for path in nodes.list_shared_files():
        Path(path).unlink()


def list_runs(nodes, name):
    return {path.name: path.read_bytes() for path in Path(nodes.directory, name).rglob("*.run")}
