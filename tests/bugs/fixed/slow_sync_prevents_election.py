"""Two log nodes whose syncs are slow, yet fast enough to commit, must elect a leader.

--control: the syncs have no delay.
"""

import os
import subprocess
import sys
from pathlib import Path

import cluster
from log_support import commit_payment

# Far above the threshold of 150 ms, so that a stalled process cannot let an election finish.
SYNC_DELAY_US = 1 if "--control" in sys.argv else 750_000
ELECTION_TIMEOUT_S = 60


def delay_syncs(pid):
    injection = f"inject=fsync,fdatasync:delay_exit={SYNC_DELAY_US}"
    options = ["-f", "-qq", "-o", os.devnull, "-e", "trace=fsync,fdatasync", "-e", injection]
    tracer = subprocess.Popen(["strace", *options, "-p", str(pid)])
    status = Path(f"/proc/{pid}/status")
    elapsed = cluster.wait_until(lambda: "TracerPid:\t0\n" not in status.read_text(), 30)
    assert elapsed is not None, f"strace did not attach to {pid=}"
    return tracer


# On tmpfs, the injected delay is the only sync latency.
os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with cluster.Cluster("--replicas", 0, "--shards", 1) as nodes:
    nodes.create()
    tracers = [delay_syncs(nodes.processes[name].pid) for name in nodes.logs]
    # If a stall has just deposed the leader, the election has begun, and any node may exit.
    leader = max(nodes.logs, key=lambda name: nodes.get_metrics(name, 30)["log_is_leader"])
    nodes.kill_node(leader)
    has_leader = cluster.wait_until(nodes.find_log_leader, ELECTION_TIMEOUT_S) is not None
    for tracer in tracers:
        tracer.terminate()
        tracer.wait()
    lsn = commit_payment(nodes, 60)
    assert isinstance(lsn, int), f"no commit after the delay ended: reply={lsn}"
print(f"expected: a log leader within {ELECTION_TIMEOUT_S} s; actual: {has_leader=}")
sys.exit(not has_leader)
