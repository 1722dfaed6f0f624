"""Every embedded replica subscribes to the log, whose links are sized for 6 direct subscribers.

With --control, the replicas are nodes of the cluster file, which relay for each other.
"""

import cluster
import support
from pages_support import IS_CONTROL, report_result, require_setup

REPLICA_COUNT, MAX_SUBSCRIBER_COUNT = 10, 6


def count_subscribers(nodes):
    metrics = [nodes.get_metrics(name, 10) for name in nodes.logs]
    return int(sum(item["log_subscribers"] - item["log_shard_subscribers"] for item in metrics))


node_count = 3 + REPLICA_COUNT * IS_CONTROL
options = ["--replicas", node_count, "--cache-size", "8MiB", "--log-memory", "8MiB"]
with cluster.Cluster(*options) as nodes:
    nodes.create()
    uri = f"file:bank?vfs=porthold&cluster={nodes.file}&role=replica"
    processes = [support.start_sqlite_process(uri) for _ in range(REPLICA_COUNT * (not IS_CONTROL))]
    for process in processes:
        rows = support.execute_in_process(process, "PRAGMA user_version")
        require_setup(rows == "[(0,)]", f"{rows=}")
    report_result(
        cluster.wait_until(lambda: count_subscribers(nodes) <= MAX_SUBSCRIBER_COUNT, 10, 0.5)
        is not None,
        f"at most {MAX_SUBSCRIBER_COUNT} direct subscribers",
        f"subscriber_count={count_subscribers(nodes)}",
    )
