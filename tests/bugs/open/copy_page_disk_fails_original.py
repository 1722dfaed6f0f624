"""One page directory of a marked copy stops the running log of an original that was never restored.

The log takes the page node's LSN for lost commits. With --control, the directory is the original's own.
"""

import signal
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from support import call_with_retry, copy_directories, kill_nodes, mark_restored, start_nodes


def start_and_commit(nodes, commit_id):
    start_nodes(nodes, nodes.nodes)
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", commit_id, "ADD", 1, 0, 1)
    assert isinstance(lsn, int), f"{lsn=}"
    assert wait_until(lambda: nodes.get_metrics("page-0").get("lsn", 0) >= lsn, 30) is not None


with Cluster("--replicas", 0, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, nodes.nodes, ".", "original")
    mark_restored(nodes)
    start_and_commit(nodes, "copy")
    nodes.kill_node("page-0", signal.SIGTERM)
    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, ["page-0"], ".", "copy")

    copy_directories(nodes, nodes.nodes, "original", ".")
    Path(nodes.file).write_text(nodes.full_text)
    for path in nodes.list_shared_files():
        Path(path).unlink()
    start_and_commit(nodes, "original")
    nodes.kill_node("page-0")
    copy_directories(nodes, ["page-0"], "original" if "--control" in sys.argv else "copy", ".")
    nodes.start_node("page-0")
    is_failed = wait_until(lambda: nodes.search_logs("log node has failed"), 5) is not None
print(f"expected: is_failed=False; actual: {is_failed=}")
sys.exit(is_failed)
