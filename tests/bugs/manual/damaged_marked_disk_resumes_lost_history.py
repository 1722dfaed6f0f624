"""Two log disks from before a restore serve, although the damaged third reports later commits (L4).

The damage hides the gap of the restore. The page nodes have their old directories too. With
--control, the third disk is intact.
"""

import signal
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import write_log
from support import call_with_retry, copy_directories, mark_restored, read_number, start_nodes


def stop_at_lsn(nodes, lsn):
    elapsed = wait_until(lambda: nodes.get_metrics("log-2").get("log_observed_lsn", 0) >= lsn, 60)
    assert elapsed is not None, f"log-2 has not observed {lsn=}"
    for name in nodes.computes + nodes.pages + nodes.logs:
        nodes.kill_node(name, signal.SIGTERM)


with Cluster("--replicas", 0, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    stop_at_lsn(nodes, write_log(nodes, 3))
    copy_directories(nodes, nodes.nodes, ".", "old")
    mark_restored(nodes)
    start_nodes(nodes, nodes.nodes)
    stop_at_lsn(nodes, call_with_retry(nodes, "primary", "TXN.COMMIT", "payment", "ADD", 1, 0, 10))

    copy_directories(nodes, [name for name in nodes.nodes if name != "log-2"], "old", ".")
    if "--control" not in sys.argv:
        with min(Path(nodes.directory, "log-2").glob("data/*.segment")).open("r+b") as segment:
            segment.seek(1 << 20)
            segment.write(bytes(512))
    start_nodes(nodes, nodes.nodes)

    def is_refused():
        lines = nodes.search_logs("this disk has incarnation=0")
        return any(line.startswith(("log-0", "log-1")) for line in lines)

    elapsed = wait_until(lambda: is_refused() or nodes.find_primary(), 60)
    assert elapsed is not None, nodes.list_unready()
    balance = None if is_refused() else read_number(nodes, "primary", 1)
print(f"expected: a refusal or balance=10; actual: {balance=}")
sys.exit(balance not in (None, 10))
