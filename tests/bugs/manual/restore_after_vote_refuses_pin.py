"""A restore from one log disk refuses a pin that the disk had long recorded as committed.

The disk has saved a new term, but no entry of it. With --control, it is copied before the election.
"""

import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import get_metric, split_log_nodes
from support import call_with_retry, kill_nodes, mark_restored, read_number, start_nodes


def list_segments(nodes, name):
    return list(Path(nodes.directory, name).glob("data/*.segment"))


def block_writes(nodes, name):
    """Keeps later entries off a follower's disk, as if it had stopped just before they arrived."""
    pid = nodes.processes[name].pid
    filters = ["-e", "trace=pwrite64", "-e", "inject=pwrite64:delay_enter=600s"]
    filters += [f"--trace-path={path}" for path in list_segments(nodes, name)]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *filters, "-p", str(pid)])

    def is_attached():
        paths = Path(f"/proc/{pid}/task").glob("*/status")
        try:
            return all("TracerPid:\t0\n" not in path.read_text() for path in paths)
        except OSError:
            return False

    assert wait_until(is_attached, 30) is not None, f"strace did not attach to {pid=}"
    return tracer


with Cluster("--replicas", 0) as nodes:
    lsn = call_with_retry(nodes.create(), "primary", "TXN.COMMIT", "a", "ADD", 1, 0, 100)
    assert isinstance(call_with_retry(nodes, "primary", "SNAPSHOT.PIN", lsn, 3_600_000), int)
    kill_nodes(nodes, nodes.computes + nodes.pages)
    # A log node saves the committed LSN every 2 s.
    time.sleep(8)
    leader, source, other = split_log_nodes(nodes)
    term, tracer = get_metric(nodes, source, "log_term"), block_writes(nodes, source)
    if "--control" not in sys.argv:
        nodes.kill_node(leader)
        elapsed = wait_until(lambda: get_metric(nodes, source, "log_term") > term, 30)
        assert elapsed is not None, "no election"
        time.sleep(2)
    for process in [*nodes.processes.values(), tracer]:
        process.kill()
    kill_nodes(nodes, nodes.nodes)
    for name in (leader, other):
        shutil.rmtree(f"{nodes.directory}/{name}/data")
        shutil.copytree(f"{nodes.directory}/{source}/data", f"{nodes.directory}/{name}/data")
    mark_restored(nodes)
    start_nodes(nodes, nodes.nodes)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    assert call_with_retry(nodes, "primary", "SNAPSHOT.LIST")[0][1] == lsn
    reply = read_number(nodes, "primary", 1, "AT", lsn)
print(f"expected: 100 at the pin; actual: {reply}")
sys.exit(reply != 100)
