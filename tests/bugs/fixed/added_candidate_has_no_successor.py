"""After `add-replica --candidate`, a replaced `primary` must take over when the candidate is lost.

With --control, the cluster starts with the candidate.
"""

import sys

from local_cluster import Cluster, Connection, get_binary, wait_until

FAILOVER_TIMEOUT_S = 20
is_control = "--control" in sys.argv
candidate_count = str(int(is_control))

with Cluster(
    get_binary(), "--replicas", candidate_count, "--candidates", candidate_count
) as cluster:
    if not is_control:
        cluster.run_command("add-replica", "--candidate")
    connection = Connection(cluster.addresses["primary"], 30)
    cluster.run_command("promote", "replica-0")
    assert wait_until(lambda: b"role:slave" in connection.call("INFO"), 30), "no demotion"
    cluster.run_command("fault", "kill", "replica-0")
    has_committed = wait_until(
        lambda: connection.call("TXN.COMMIT", "deposit", "ADD", 1, 0, 1), FAILOVER_TIMEOUT_S
    )
    assert wait_until(lambda: connection.call("PING") == "PONG", 30), "primary is not ready"
print(f"expected: a commit within {FAILOVER_TIMEOUT_S} s; actual: {has_committed=}")
sys.exit(not has_committed)
