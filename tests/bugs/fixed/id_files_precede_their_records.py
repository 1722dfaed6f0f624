"""A follower whose segment writes are stalled must save no commit id whose record its disk lacks.

With --control, the writes are not stalled, and the follower must save the ids.
"""

import os
import sys
from pathlib import Path

from cluster import Cluster, wait_until
from log_support import has_recorded_ids, split_log_nodes, stall_segment_writes, write_log
from support import call_with_retry

IS_CONTROL = "--control" in sys.argv

os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster("--replicas", 0) as nodes:
    leader, follower, other = split_log_nodes(nodes.create())

    def wait_for_ids(name, timeout):
        return wait_until(lambda: has_recorded_ids(Path(nodes.directory, name, "data")), timeout) is not None

    tracers = [] if IS_CONTROL else [stall_segment_writes(nodes.processes[follower].pid)]
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", "deposit", "ADD", 7, 0, 5)
    assert isinstance(lsn, int), f"{lsn=}"
    # A commit id file is written for each 32 MiB of log.
    write_log(nodes, 34)
    assert wait_for_ids(leader, 60) and wait_for_ids(other, 60), "the healthy nodes saved no ids"
    has_ids = wait_for_ids(follower, 60 if IS_CONTROL else 3)
    for process in [nodes.processes[follower], *tracers]:
        process.kill()
print(f"expected: has_ids={IS_CONTROL}; actual: {has_ids=}")
sys.exit(has_ids != IS_CONTROL)
