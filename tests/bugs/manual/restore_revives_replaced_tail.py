"""After a marked restore, an acknowledged LSN must keep its meaning, or get TOOOLD.

The stopped disks are copied while only the leader's has an unacknowledged commit. The other two start
first, and give its LSNs to another commit. With --control, no commit is in flight at the copy.
"""

import os
import subprocess
import sys
from pathlib import Path

from cluster import Cluster, ReplyError, wait_until
from support import (
    call_with_retry,
    copy_directories,
    kill_nodes,
    mark_restored,
    read_number,
    start_nodes,
)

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
    copy_directories(nodes, nodes.logs + nodes.pages, ".", "copy")

    start_nodes(nodes, [name for name in nodes.nodes if name != leader])
    token = call_with_retry(nodes, "primary", "TXN.COMMIT", "c", "ADD", 1, 0, 900)
    assert read_number(nodes, "primary", 1, "AT", token) == 1000
    nodes.start_node(leader)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()

    kill_nodes(nodes, nodes.nodes)
    copy_directories(nodes, nodes.logs + nodes.pages, "copy", ".")
    mark_restored(nodes)
    start_nodes(nodes, nodes.nodes)
    assert nodes.wait_ready(60) is not None, nodes.list_unready()
    replies = {mode: read_number(nodes, "primary", 1, mode, token) for mode in ("MIN", "AT")}
for reply in replies.values():
    assert not isinstance(reply, ReplyError) or reply.kind == "TOOOLD", reply
print(f"expected: 1000 or TOOOLD at {token=}; actual: {replies}")
sys.exit(any(isinstance(reply, int) and reply != 1000 for reply in replies.values()))
