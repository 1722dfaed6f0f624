"""A restarted log node must rejoin with one healthy node, while the third one's disk is stalled.

With --control, the third node is paused instead.
"""

import os
import signal
import subprocess
import sys
from pathlib import Path

from cluster import PAGE_SIZE, Cluster, wait_until
from support import call_with_retry

# Over twice the time that recovery waits for a fragment.
REJOIN_TIMEOUT_S = 25
# More than the 32 MiB that a log node keeps in memory.
MISSED_MIB = 48
DISK_CALLS = "pread64,pwrite64,fsync,fdatasync"


def stall_disk(pid, directory):
    """Blocks the I/O on the segments in `directory`. The restart record is not on that disk."""
    filters = ["-e", f"trace={DISK_CALLS}", "-e", f"inject={DISK_CALLS}:delay_enter=600s"]
    filters += [f"--trace-path={path}" for path in directory.glob("data/*.segment")]
    tracer = subprocess.Popen(["strace", "-f", "-qq", "-o", os.devnull, *filters, "-p", str(pid)])

    def is_attached():
        paths = Path(f"/proc/{pid}/task").glob("*/status")
        try:
            return all("TracerPid:\t0\n" not in path.read_text() for path in paths)
        except OSError:
            return False

    assert wait_until(is_attached, 30) is not None, f"strace did not attach to {pid=}"
    return tracer


with Cluster("--replicas", 0, "--shards", 1) as nodes:
    nodes.create()
    nodes.kill_node("log-0", signal.SIGTERM)
    writes = [value for page in range(128) for value in ("WRITE", page, 0, os.urandom(PAGE_SIZE))]
    for index in range(MISSED_MIB):
        lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", f"missed-{index}", *writes)
        assert isinstance(lsn, int), lsn
    # Of two equal logs, recovery takes the last node's.
    if "--control" in sys.argv:
        nodes.signal_node("log-2", signal.SIGSTOP)
    else:
        tracer = stall_disk(nodes.processes["log-2"].pid, Path(nodes.directory, "log-2"))
    nodes.start_node("log-0")
    is_ready = wait_until(lambda: nodes.get_admin("log-0", "/ready"), REJOIN_TIMEOUT_S) is not None
    payment = ("TXN.COMMIT", "payment", "ADD", 200, 0, 1)
    reply = call_with_retry(nodes, "primary", *payment, timeout=30 if is_ready else 0)
    print(*nodes.search_logs("cannot finish recovery")[-1:])
    if "--control" not in sys.argv:
        tracer.kill()
        tracer.wait()
    nodes.kill_node("log-2")
    lsn = call_with_retry(nodes, "primary", *payment)
    assert isinstance(lsn, int), f"no commit without log-2: reply={lsn}"
print(f"expected: log-0 rejoins, and commits resume; actual: {is_ready=} {reply=}")
sys.exit(not isinstance(reply, int))
