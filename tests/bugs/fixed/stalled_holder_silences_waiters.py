"""A holder that waits for a full log queue makes the other writers of its replica look silent, so they lose their position for the write lock.

The holder pipelines 100 commits of 1 MiB with `AfterCommit::Keep` while the log is paused for 6 s. The primary stops reading the replica's one shared
connection, so the first waiter's heartbeats do not arrive, and a later waiter on another replica gets the lock before it.
With --control, the holder is on a third replica.
"""

import os
import subprocess
import time
from pathlib import Path

from cluster import Cluster, wait_until
from sqlite_support import IS_CONTROL, pause_nodes
from support import exit_with_result

with Cluster("--replicas", 3, "--shards", 1, "--cache-size", "8MiB").create() as nodes:
    command = [Path(os.environ["DRIVER_DIRECTORY"], "lock_holder_driver"), nodes.file, "replica-2" if IS_CONTROL else "replica-0"]
    driver = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert driver.stdout.readline() == "waiting\n"
    assert wait_until(lambda: nodes.get_metrics("primary").get("write_lock_waiters") == 2, 30) is not None
    with pause_nodes(nodes, nodes.logs):
        print(file=driver.stdin, flush=True)
        time.sleep(6)
    grants = driver.communicate(timeout=120)[0].splitlines()
    assert driver.returncode == 0, f"{driver.returncode=}"
    silence_count = len(nodes.search_logs("lost the write lock by silence"))
exit_with_result(grants == ["first=Ok(true)", "second=Ok(true)"], f"expected: first, then second; actual: {grants=} {silence_count=}")
