"""A running marked copy fails a log node of its original, if that was restored too.

The copy uses the address of the original's log-0 until that node returns.
With --control, the copy reuses no address.
"""

import shutil
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from sqlite_support import IS_CONTROL
from support import call_with_retry, kill_nodes, mark_restored, start_nodes

REUSED_NAMES = ["log-0"]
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
    mark_restored(original)
    start_cluster(original, original.nodes)
    kill_nodes(original, REUSED_NAMES)
    start_copy(original, copy)
    # The copy's term must be the higher one.
    for _ in range(4):
        assert wait_until(copy.find_log_leader, 60) is not None, "the copy has no leader"
        kill_nodes(copy, copy.logs)
        start_cluster(copy, copy.logs)
    for index in range(100):
        assert isinstance(send_payment(copy, f"copy-{index}", 1), int)
    kill_nodes(copy, REUSED_NAMES)
    start_nodes(original, REUSED_NAMES)
    wait_until(lambda: original.search_logs("the log node has failed"), 15)
    errors = original.search_logs("the log node has failed")
print(f"expected: no log node of the original fails; actual: {errors=}")
sys.exit(bool(errors))
