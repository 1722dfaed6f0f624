"""A second restore that skips `new-incarnation` must not issue the LSNs of the first one again.

It keeps the newest cluster file. With --control, it runs every step.
"""

import subprocess
import sys

from cluster import BINARY, Cluster
from support import (
    call_with_retry,
    copy_directories,
    kill_nodes,
    mark_restored,
    read_number,
    start_nodes,
)


def commit_deposit(nodes, commit_id, page):
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", commit_id, "ADD", page, 0, 100)
    assert isinstance(lsn, int), f"{lsn=}"
    return lsn


def is_mark_refused(nodes, name):
    command = [BINARY, "mark-restored", f"{nodes.directory}/{name}"]
    return "new-incarnation" in subprocess.run(command, capture_output=True, text=True).stderr


with Cluster("--replicas", 0, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, nodes.nodes, ".", "copy")
    mark_restored(nodes, 1 << 40)
    start_nodes(nodes, nodes.nodes)
    token = commit_deposit(nodes, "lost", 1)

    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, nodes.nodes, "copy", ".")
    if "--control" in sys.argv or any(is_mark_refused(nodes, name) for name in nodes.logs):
        mark_restored(nodes)
    start_nodes(nodes, nodes.logs + nodes.pages)
    nodes.start_node("primary", "--cold")
    commit_deposit(nodes, "next", 2)
    reply = read_number(nodes, "primary", 1, "MIN", token)
print(f"expected: TOOOLD for {token=}, at which the balance was 100; actual: {reply=}")
sys.exit(not str(reply).startswith("TOOOLD"))
