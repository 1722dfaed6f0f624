"""A replica keeps running when it cannot create a thread, as at a container's limit on tasks.

Each computation of its hot lists starts a thread.

--control: the limit is not lowered.
"""

import sys

from cluster import wait_until
from sqlite_support import IS_CONTROL
from thread_limit_support import create_unprivileged_cluster, forbid_new_threads

with create_unprivileged_cluster("--replicas", 2, "--cache-size", "8MiB") as nodes:

    def has_finished_warming(name):
        metrics = nodes.get_metrics(name)
        return metrics.get("fleet_owners") == 2 and metrics.get("handover_is_warming") == 0

    assert wait_until(lambda: has_finished_warming("replica-0"), 60) is not None
    process = nodes.processes["replica-0"]
    if not IS_CONTROL:
        forbid_new_threads(process)
    # replica-1 warms from a list that replica-0 must compute.
    nodes.kill_node("replica-1")
    nodes.start_node("replica-1", "--cold")
    assert wait_until(lambda: process.poll() or has_finished_warming("replica-1"), 60) is not None
    exit_code, panic_lines = process.poll(), nodes.search_logs("failed to spawn")
print(f"expected: exit_code=None; actual: {exit_code=} {panic_lines=}")
sys.exit(exit_code is not None)
