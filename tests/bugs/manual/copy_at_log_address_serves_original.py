"""A replica must not serve a marked copy that runs at the addresses of two of its cluster's stopped nodes.

The original has lost log-0 and page-0, as with one machine of three, and the copy reuses their addresses.
The original's other log nodes pause while its replica starts cold. With --control, the copy reuses no address.
"""

import shutil
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from sqlite_support import IS_CONTROL, pause_nodes
from support import call_with_retry, kill_nodes, mark_restored, start_nodes

REUSED_NAMES = ["log-0", "page-0"]


def start_cluster(nodes, names):
    start_nodes(nodes, names)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()


def commit_payment(nodes, commit_id, amount):
    reply = call_with_retry(nodes, "primary", "TXN.COMMIT", commit_id, "ADD", 1, 0, amount)
    assert isinstance(reply, int), f"{reply=}"


def start_copy(original, copy):
    """Starts `copy`, and restarts its leader until that is log-0."""
    text = Path(copy.file).read_text().replace(copy.config["database"], original.config["database"])
    for name in [] if IS_CONTROL else REUSED_NAMES:
        for key in ("address", "admin_address"):
            text = text.replace(copy.nodes[name][key], original.nodes[name][key])
        copy.nodes[name] = original.nodes[name]
    Path(copy.file).write_text(text)
    mark_restored(copy)
    start_cluster(copy, copy.nodes)
    while (leader := copy.find_log_leader()) != "log-0":
        if leader:
            copy.kill_node(leader)
            assert wait_until(copy.find_log_leader, 60) is not None, "the copy elected no leader"
            start_cluster(copy, [leader])


with Cluster("--replicas", 1).create() as original, Cluster("--replicas", 0) as copy:
    commit_payment(original, "first", 100)
    kill_nodes(original, original.nodes)
    for name in copy.nodes:
        shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
    start_cluster(original, original.nodes)
    commit_payment(original, "second", 10)
    kill_nodes(original, [*REUSED_NAMES, "replica-0"])
    start_copy(original, copy)
    with pause_nodes(original, ["log-1", "log-2"]):
        original.start_node("replica-0", "--cold")
        wait_until(lambda: original.get_admin("replica-0", "/ready"), 15)
        read = ("PAGE.READ", "LATEST", "FORMAT", "I64", 1, 0, 8)
        reply = call_with_retry(original, "replica-0", *read, timeout=10)
balance = int(reply[1][1]) if isinstance(reply, list) else None
print(f"expected: balance=110, or an error; actual: {balance=} {reply=}")
sys.exit(balance not in (110, None))
