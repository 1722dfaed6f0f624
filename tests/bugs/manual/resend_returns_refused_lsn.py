"""After a restore, the resend of a commit that only one disk had returns an LSN that MIN refuses.

With --control, the commit is first sent after the restore.
"""

import os
import subprocess
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from support import call_with_retry, kill_nodes, mark_restored, read_number, start_nodes

MARKER = b"unacknowledged" * 100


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


def has_marker(nodes, name):
    return any(MARKER in path.read_bytes() for path in list_segments(nodes, name))


with Cluster("--replicas", 0, "--shards", 1) as nodes:
    nodes.create()
    assert isinstance(call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 1, 0, 100), int)
    leader = max(nodes.logs, key=lambda name: nodes.get_metrics(name, 30)["log_is_leader"])
    followers = [name for name in nodes.logs if name != leader]
    tracers = [block_writes(nodes, name) for name in followers]
    if "--control" not in sys.argv:
        connection = nodes.connect("primary")
        connection.send_commands([["TXN.COMMIT", "b", "TIMEOUT", 60_000, "WRITE", 2, 0, MARKER]])
        assert wait_until(lambda: has_marker(nodes, leader), 30) is not None, "no append"
    for process in [*nodes.processes.values(), *tracers]:
        process.kill()
    kill_nodes(nodes, nodes.nodes)
    assert not any(has_marker(nodes, name) for name in followers), "a follower has the commit"
    mark_restored(nodes)
    start_nodes(nodes, nodes.nodes)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", "b", "WRITE", 2, 0, MARKER)
    assert isinstance(lsn, int), lsn
    reply = read_number(nodes, "primary", 1, "MIN", lsn)
print(f"expected: 100 with MIN {lsn}; actual: {reply}")
sys.exit(reply != 100)
