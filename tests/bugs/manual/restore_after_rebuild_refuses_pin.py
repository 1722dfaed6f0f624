"""A restore from one log disk, which was copied just after its rebuild, refuses an older pin.

With --control, the node stops cleanly first, which saves how far its entries are committed.
"""

import shutil
import signal
import sys
import time
from pathlib import Path

from cluster import Cluster
from support import call_with_retry, kill_nodes, mark_restored, read_number, start_nodes


def stop_after_rebuild(nodes, name):
    """Returns whether the node stopped within 1 s of its recovery. It saves its progress after 2 s."""
    nodes.kill_node(name)
    shutil.rmtree(Path(nodes.directory, name))
    output = Path(nodes.directory, f"{name}.log")
    output.unlink()
    loading_at = started_at = time.monotonic()
    nodes.start_node(name)
    while (now := time.monotonic()) and "has recovered" not in output.read_text():
        assert now - started_at < 60, f"{name=} did not recover"
        loading_at = now
        time.sleep(0.01)
    if "--control" in sys.argv:
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
        return nodes.kill_node(name, signal.SIGTERM) == 0
    nodes.kill_node(name)
    return time.monotonic() - loading_at < 1


with Cluster("--replicas", 0) as nodes:
    lsn = call_with_retry(nodes.create(), "primary", "TXN.COMMIT", "a", "ADD", 1, 0, 100)
    assert isinstance(call_with_retry(nodes, "primary", "SNAPSHOT.PIN", lsn, 3_600_000), int)
    time.sleep(4)
    source, *others = nodes.logs
    assert any(stop_after_rebuild(nodes, source) for _ in range(10)), "every stop was late"
    kill_nodes(nodes, nodes.nodes)
    for name in others + nodes.pages:
        shutil.rmtree(f"{nodes.directory}/{name}/data")
    for name in others:
        shutil.copytree(f"{nodes.directory}/{source}/data", f"{nodes.directory}/{name}/data")
    mark_restored(nodes)
    start_nodes(nodes, nodes.nodes)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    assert call_with_retry(nodes, "primary", "SNAPSHOT.LIST")[0][1] == lsn
    reply = read_number(nodes, "primary", 1, "AT", lsn)
print(f"expected: 100 at the pin; actual: {reply}")
sys.exit(reply != 100)
