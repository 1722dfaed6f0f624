"""A copy that 0.4.0 marked, and that runs 0.5.0, commits to its original once that runs 0.6.0.

The copy used one log address of its original, which 0.5.0 guards: its callers present their log
addresses. A 0.6.0 log node serves protocol 7, ignores that field, and takes the caller for incarnation 0.
The original follows docs/guide/maintenance.md: it adds `incarnation = "0"`, and replaces the binaries.

--control: the original adds the same line, and keeps 0.5.0. OLD_PORTHOLD_BIN is the binary of 0.5.0.
"""

import os
import re
import shutil
import sys
from pathlib import Path

import cluster
from cluster import Cluster
from old_copy_support import remove_disk_incarnation
from restore_support import OPTIONS, send_payment, start_cluster
from support import call_with_retry, exit_with_result, kill_nodes, mark_restored, read_number

NEW_BINARY = cluster.BINARY
RELEASED_BINARY = os.environ["OLD_PORTHOLD_BIN"]


def remove_restore_keys(nodes):
    path = Path(nodes.file)
    path.write_text(re.sub(r"(?m)^(incarnation|restore_\w+) = .*\n", "", path.read_text()))


os.environ["STRESS_DIRECTORY"] = "/dev/shm"
cluster.BINARY = RELEASED_BINARY
with Cluster(*OPTIONS) as original, Cluster(*OPTIONS) as copy:
    remove_restore_keys(original)
    original.create()
    assert isinstance(send_payment(original, "first", 100), int)
    kill_nodes(original, original.nodes)
    for name in copy.nodes:
        shutil.copytree(f"{original.directory}/{name}", f"{copy.directory}/{name}")
    text = Path(copy.file).read_text().replace(copy.config["database"], original.config["database"])
    for name in ["log-0", "page-0"]:
        text = text.replace(copy.nodes[name]["address"], original.nodes[name]["address"])
    Path(copy.file).write_text(text)
    # These are the files that a restore by 0.4.0 leaves.
    mark_restored(copy)
    remove_restore_keys(copy)
    for name in copy.logs:
        remove_disk_incarnation(copy, name)
    start_cluster(copy, copy.nodes)
    assert isinstance(send_payment(copy, "second", 10), int)
    kill_nodes(copy, copy.nodes)

    Path(original.file).write_text('incarnation = "0"\n' + Path(original.file).read_text())
    cluster.BINARY = RELEASED_BINARY if "--control" in sys.argv else NEW_BINARY
    start_cluster(original, original.nodes)
    assert isinstance(send_payment(original, "third", 1), int)
    cluster.BINARY = RELEASED_BINARY
    copy.start_node("primary", "--cold")
    reply = call_with_retry(copy, "primary", "TXN.COMMIT", "fourth", "ADD", 1, 0, 5000, timeout=25)
    copy.kill_node("primary")
    balance = read_number(original, "primary", 1)
assert isinstance(balance, int), f"{balance=}"
exit_with_result(balance == 101, f"expected: balance=101 in the original; actual: {balance=} {reply=}")
