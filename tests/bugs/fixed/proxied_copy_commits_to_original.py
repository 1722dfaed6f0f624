"""The cold primary of a stopped marked copy commits to its original, which was never restored.

The copy runs at an alias of the address of the original's stopped log-0. Then it stops, that node
returns, and its primary starts again. With --control, the copy uses that address without an alias.
"""

import os
import shutil
import sys
from pathlib import Path

from cluster import Cluster
from sqlite_support import IS_CONTROL
from support import call_with_retry, commit_until_refused, kill_nodes, mark_restored, read_number, start_nodes

OPTIONS = ("--replicas", 0, "--shards", 1, "--cache-size", "8MiB")


def start_cluster(nodes, names):
    start_nodes(nodes, names)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()


def send_payment(nodes, commit_id, amount):
    return call_with_retry(nodes, "primary", "TXN.COMMIT", commit_id, "ADD", 1, 0, amount, timeout=60)


def start_copy(original, copy):
    text = Path(copy.file).read_text().replace(copy.config["database"], original.config["database"])
    host = "127.0.0.1" if IS_CONTROL else "localhost"
    text = text.replace(copy.nodes["log-0"]["address"], f"{host}:{original.ports['log-0']}")
    text = text.replace(copy.nodes["page-0"]["address"], original.nodes["page-0"]["address"])
    Path(copy.file).write_text(text)
    mark_restored(copy)
    start_cluster(copy, copy.nodes)


os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster(*OPTIONS).create() as original, Cluster(*OPTIONS) as copy:
    assert isinstance(send_payment(original, "first", 100), int)
    kill_nodes(original, original.nodes)
    for name in copy.nodes:
        shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
    start_copy(original, copy)
    assert isinstance(send_payment(copy, "second", 10), int)
    kill_nodes(copy, copy.nodes)
    start_cluster(original, original.nodes)
    assert isinstance(send_payment(original, "third", 1), int)
    copy.start_node("primary", "--cold")
    reply = commit_until_refused(copy, "primary", "TXN.COMMIT", "fourth", "ADD", 1, 0, 5000)
    copy.kill_node("primary")
    balance = read_number(original, "primary", 1)
assert isinstance(balance, int), f"{balance=}"
print(f"expected: balance=101 in the original; actual: {balance=} {reply=}")
sys.exit(balance != 101)
