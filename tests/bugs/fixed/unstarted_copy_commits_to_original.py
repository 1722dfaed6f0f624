"""The primary of a marked copy whose log has not started commits to the unrestored original.

The copy keeps the addresses of one machine: those of log-0, page-0 and the primary. Its primary starts
while the original's services still run. With --control, that primary has a new address.
"""

import signal
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from restore_support import OPTIONS, send_payment, start_cluster
from support import copy_directories, kill_nodes, mark_restored, read_number

with Cluster(*OPTIONS).create() as original, Cluster(*OPTIONS) as copy:
    assert isinstance(send_payment(original, "first", 100), int)
    directory = Path(original.directory, "primary")
    elapsed = wait_until(lambda: any(it.stat().st_size for it in directory.rglob("last-record")), 60)
    assert elapsed is not None, "no saved position"
    original.kill_node("primary", signal.SIGTERM)
    kill_nodes(original, original.logs + original.pages)
    copy_directories(original, original.nodes, ".", copy.directory)
    text = Path(copy.file).read_text().replace(copy.config["database"], original.config["database"])
    for name in ["log-0", "page-0"] + ["primary"] * ("--control" not in sys.argv):
        text = text.replace(copy.nodes[name]["address"], original.nodes[name]["address"])
    Path(copy.file).write_text(text)
    if "--control" not in sys.argv:
        copy.endpoints["primary"] = original.endpoints["primary"]
    mark_restored(copy)

    start_cluster(original, original.nodes)
    assert isinstance(send_payment(original, "second", 1), int)
    original.kill_node("primary")
    copy.start_node("primary")
    reply = send_payment(copy, "third", 5000, timeout=20)
    copy.kill_node("primary")
    start_cluster(original, ["primary"])
    balance = read_number(original, "primary", 1)
assert isinstance(balance, int), f"{balance=}"
print(f"expected: balance=101 in the original; actual: {balance=} {reply=}")
sys.exit(balance != 101)
