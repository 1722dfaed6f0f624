"""The primary of a marked copy commits to the original, whose log-0 has the address of the copy's.

The copy runs at the addresses of the original's stopped log-0 and page-0. Then it stops, those nodes
return, and its primary starts again. With --control, the copy reuses no address.
"""

import shutil
import sys
from pathlib import Path

from cluster import Cluster
from sqlite_support import IS_CONTROL
from support import call_with_retry, kill_nodes, mark_restored, read_number, start_nodes

REUSED_NAMES = ["log-0", "page-0"]
OPTIONS = ("--replicas", 0, "--cache-size", "8MiB")


def start_cluster(nodes, names):
    start_nodes(nodes, names)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()


def send_payment(nodes, commit_id, amount, timeout=60):
    command = ("TXN.COMMIT", commit_id, "ADD", 1, 0, amount)
    return call_with_retry(nodes, "primary", *command, timeout=timeout)


def start_copy(original, copy):
    text = Path(copy.file).read_text().replace(copy.config["database"], original.config["database"])
    for name in [] if IS_CONTROL else REUSED_NAMES:
        for key in ("address", "admin_address"):
            text = text.replace(copy.nodes[name][key], original.nodes[name][key])
        copy.nodes[name] = original.nodes[name]
    Path(copy.file).write_text(text)
    mark_restored(copy)
    start_cluster(copy, copy.nodes)


with Cluster(*OPTIONS).create() as original, Cluster(*OPTIONS) as copy:
    assert isinstance(send_payment(original, "first", 100), int)
    kill_nodes(original, original.nodes)
    for name in copy.nodes:
        shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
    start_cluster(original, original.nodes)
    kill_nodes(original, REUSED_NAMES)
    start_copy(original, copy)
    assert isinstance(send_payment(copy, "second", 10), int)
    kill_nodes(copy, copy.nodes)
    start_cluster(original, REUSED_NAMES)
    copy.start_node("primary", "--cold")
    reply = send_payment(copy, "third", 5000, timeout=20)
    copy.kill_node("primary")
    balance = read_number(original, "primary", 1)
print(f"expected: balance=100 in the original; actual: {balance=} {reply=}")
sys.exit(balance != 100)
