"""A second restore of one copy must not continue from a replica's saved LSN of the lost history.

`--above` makes the first gap the longer one, as it is half of the time by default. With --control,
the replica starts with `--cold`.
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
    start_nodes,
)


def commit_deposit(nodes, commit_id, page):
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", commit_id, "ADD", page, 0, 100)
    assert isinstance(lsn, int), f"{lsn=}"
    return lsn


with Cluster("--replicas", 1, "--candidates", 0) as nodes:
    services = nodes.logs + nodes.pages
    nodes.create()
    commit_deposit(nodes, "copied", 1)
    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, services, ".", "copy")
    mark_restored(nodes, 1 << 46)
    start_nodes(nodes, nodes.nodes)
    saved_lsn = commit_deposit(nodes, "lost-1", 1)
    reply = call_with_retry(nodes, "replica-0", "PAGE.READ", "MIN", saved_lsn, 1, 0, 8)
    assert isinstance(reply, list), f"{reply=}"
    nodes.kill_node("replica-0")
    token = commit_deposit(nodes, "lost-2", 1)

    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, services, "copy", ".")
    # As after a reboot. The restart records would otherwise cover the lost history by themselves.
    for name in nodes.logs:
        (path,) = nodes.list_shared_files(name)
        Path(path).unlink()
    forget_restore_lsns(nodes)
    mark_restored(nodes)
    # The log recovers only once its third node is up, so the replica reaches it before that.
    start_nodes(nodes, nodes.logs[:2])
    for name in nodes.logs[:2]:
        assert wait_until(lambda: nodes.get_admin(name, "/status"), 30) is not None, f"{name=}"
    output = Path(nodes.directory, "replica-0.log")
    output.unlink()
    nodes.start_node("replica-0", *["--cold"] * ("--control" in sys.argv))
    for name in nodes.logs[:2]:
        assert wait_until(lambda: f"{name} is recovering" in output.read_text(), 30) is not None
    start_nodes(nodes, nodes.logs[2:] + nodes.pages)
    assert wait_until(lambda: nodes.get_admin("replica-0", "/ready"), 30) is not None
    nodes.start_node("primary")
    lsns = [commit_deposit(nodes, f"new-{index}", 2) for index in range(5)]
    reply = nodes.connect("primary").call("PAGE.READ", "MIN", token, "FORMAT", "I64", 1, 0, 8)
balance = int(reply[1][1]) if isinstance(reply, list) else reply.kind
print(f"expected: an error, or 300; actual: {balance=} {token=} {saved_lsn=} new_lsn={lsns[0]}")
sys.exit(balance == 100)
