"""A Rust client with a current cluster file must follow a failover to a candidate that has moved.

The candidate is removed and added at a new address, which needs no SIGHUP. It later restarts, and the
client takes its old address from the primary. With --control, the primary gets SIGHUP after the move.
"""

import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from clients_support import build_driver
from cluster import Cluster, find_base_port, wait_until
from support import call_with_retry, execute_in_process

DISCOVERY_INTERVAL_S = 5


def move_node(nodes, name):
    text = Path(nodes.file).read_text()
    base_port = find_base_port()
    for port, key in enumerate(("address", "admin_address"), base_port):
        text = text.replace(f'"{nodes.nodes[name][key]}"', f'"127.0.0.1:{port}"')
        nodes.nodes[name][key] = f"127.0.0.1:{port}"
    nodes.endpoints[name] = nodes.endpoints[name]._replace(port=base_port)
    Path(nodes.file).write_text(text)


def commit_with_retry(process, commit_id):
    for _ in range(6):
        if (result := execute_in_process(process, f"commit {commit_id}")).startswith("OK"):
            break
    return result


with (
    tempfile.TemporaryDirectory() as directory,
    Cluster("--replicas", 1, "--candidates", 1, "--shards", 1) as nodes,
):
    driver = build_driver(directory, "clients_line_driver")
    nodes.create()
    nodes.kill_node("replica-0", signal.SIGTERM)
    move_node(nodes, "replica-0")
    nodes.start_node("replica-0")
    if "--control" in sys.argv:
        nodes.signal_node("primary", signal.SIGHUP)
    assert nodes.wait_ready(30) is not None, nodes.list_unready()
    pipes = {"stdin": subprocess.PIPE, "stdout": subprocess.PIPE, "text": True}
    with subprocess.Popen([driver, nodes.file], **pipes) as process:
        result = commit_with_retry(process, "before")
        assert result.startswith("OK"), result
        nodes.kill_node("replica-0", signal.SIGTERM)
        time.sleep(2 * DISCOVERY_INTERVAL_S + 1)
        nodes.start_node("replica-0")
        assert nodes.wait_ready(30) is not None, nodes.list_unready()
        # A candidate that has not seen the writer waits ten times as long.
        time.sleep(1)
        nodes.kill_node("primary")
        assert wait_until(lambda: nodes.find_primary() == "replica-0", 60) is not None
        lsn = call_with_retry(nodes, "replica-0", "TXN.COMMIT", "direct", "ADD", 2, 0, 1)
        assert isinstance(lsn, int), lsn
        result = commit_with_retry(process, "after")
print("current address:", nodes.nodes["replica-0"]["address"])
print(f"expected: the commit follows the failover; actual: {result}")
sys.exit(not result.startswith("OK"))
