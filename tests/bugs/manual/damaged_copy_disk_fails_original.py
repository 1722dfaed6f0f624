"""One damaged log disk that was rebuilt in a marked copy stops the running original.

The damage hides the copy's gap, so the disk rejoins with the copy's observed_lsn. With --control, the
disk is intact.
"""

import shutil
import signal
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import has_recorded_ids, write_log
from support import call_with_retry, copy_directories, kill_nodes, mark_restored, start_nodes

OPTIONS = ("--replicas", 0, "--shards", 1, "--cache-size", "8MiB")


def start_cluster(nodes, names):
    start_nodes(nodes, names)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()


def send_payment(nodes, commit_id, amount, timeout=60):
    payment = ("TXN.COMMIT", commit_id, "ADD", 1, 0, amount)
    return call_with_retry(nodes, "primary", *payment, timeout=timeout)


with Cluster(*OPTIONS).create() as original, Cluster(*OPTIONS) as copy:
    write_log(original, 3)
    kill_nodes(original, original.nodes)
    copy_directories(original, original.nodes, ".", copy.directory)
    path = Path(copy.file)
    path.write_text(path.read_text().replace(copy.config["database"], original.config["database"]))
    mark_restored(copy)
    start_cluster(copy, copy.nodes)
    copy.kill_node("log-2")
    directory = Path(copy.directory, "log-2", "data")
    shutil.rmtree(directory.parent)
    start_cluster(copy, ["log-2"])
    assert isinstance(send_payment(copy, "payment", 10), int)
    # More than half a segment, so that log-2 saves a file of commit ids and its manifest.
    write_log(copy, 34)
    assert wait_until(lambda: has_recorded_ids(directory), 60) is not None, "no id file"
    for name in copy.computes + copy.pages + copy.logs:
        copy.kill_node(name, signal.SIGTERM)

    start_cluster(original, original.nodes)
    original.kill_node("log-2")
    assert isinstance(send_payment(original, "first", 1), int)
    copy_directories(original, ["log-2"], copy.directory, ".")
    if "--control" not in sys.argv:
        with min(Path(original.directory, "log-2").glob("data/*.segment")).open("r+b") as segment:
            segment.seek(1 << 20)
            segment.write(bytes(512))
    original.start_node("log-2")

    def has_failed():
        lines = original.search_logs("has lost committed records")
        return any(not line.startswith("log-2") for line in lines)

    wait_until(lambda: has_failed() or original.get_admin("log-2", "/ready"), 60)
    reply = send_payment(original, "second", 1, timeout=3)
    has_failed_node = has_failed()
    print(*original.search_logs("has lost committed records")[:4], sep="\n")
print(f"expected: has_failed_node=False; actual: {has_failed_node=} {reply=}")
sys.exit(has_failed_node)
