"""Two default gaps end at the same LSN, once a replica has saved one near the limit of 2^53.

`--above` stands for about 170 restores of one copy, each of which adds a gap above the replica's saved
LSN. With --control, it is far below the limit.
"""

import sys
from pathlib import Path

from cluster import Cluster, wait_until
from support import (
    call_with_retry,
    copy_directories,
    forget_restore_lsns,
    kill_nodes,
    mark_restored,
    read_number,
    start_nodes,
)

ABOVE_LSN = 1 << 50 if "--control" in sys.argv else (1 << 53) - (1 << 45)


def commit_deposit(nodes, commit_id, page):
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", commit_id, "ADD", page, 0, 100)
    assert isinstance(lsn, int), f"{lsn=}"
    assert isinstance(read_number(nodes, "replica-0", page, "MIN", lsn), int)
    return lsn


def restore_copy(nodes, above_lsn=None):
    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, nodes.logs + nodes.pages, "copy", ".")
    forget_restore_lsns(nodes)
    mark_restored(nodes, above_lsn)
    # The log recovers only once its third node is up, so the replica reaches it before that.
    start_nodes(nodes, nodes.logs[:2])
    for name in nodes.logs[:2]:
        assert wait_until(lambda: nodes.get_admin(name, "/status"), 30) is not None, f"{name=}"
    output = Path(nodes.directory, "replica-0.log")
    output.unlink()
    nodes.start_node("replica-0")
    for name in nodes.logs[:2]:
        assert wait_until(lambda: f"{name} is recovering" in output.read_text(), 30) is not None
    nodes.kill_node("replica-0")
    start_nodes(nodes, nodes.logs[2:] + nodes.pages)
    for name in nodes.computes:
        nodes.start_node(name, "--cold")


with Cluster("--replicas", 1, "--candidates", 0) as nodes:
    commit_deposit(nodes.create(), "copied", 1)
    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, nodes.logs + nodes.pages, ".", "copy")
    restore_copy(nodes, ABOVE_LSN)
    commit_deposit(nodes, "first", 2)
    restore_copy(nodes)
    token = commit_deposit(nodes, "lost", 1)
    restore_copy(nodes)
    lsns = [commit_deposit(nodes, f"new-{index}", 2) for index in range(5)]
    balance = read_number(nodes, "primary", 1, "MIN", token)
print(f"expected: an error, or 200; actual: {balance=} {token=} new_lsn={lsns[0]}")
sys.exit(balance == 100)
