"""After `add-replica --candidate`, a replaced `primary` must take over when the candidate is lost.

With --control, the cluster starts with the candidate.
"""

import sys

from cluster import Cluster, wait_until

FAILOVER_TIMEOUT_S = 20
is_control = "--control" in sys.argv
candidate_count = int(is_control)

options = ("--replicas", candidate_count, "--candidates", candidate_count)
with Cluster(*options, is_supervised=True) as nodes:
    if not is_control:
        nodes.check_command("add-replica", "--candidate")
    connection = nodes.connect("primary", 30)
    nodes.check_command("promote", "replica-0")

    def is_demoted():
        reply = connection.call("INFO")
        return isinstance(reply, bytes) and b"role:slave" in reply

    def try_deposit():
        return isinstance(connection.call("TXN.COMMIT", "deposit", "ADD", 1, 0, 1), int)

    assert wait_until(is_demoted, 30), "no demotion"
    nodes.check_command("fault", "kill", "replica-0")
    has_committed = wait_until(try_deposit, FAILOVER_TIMEOUT_S) is not None
    assert wait_until(lambda: connection.call("PING") == "PONG", 30), "primary is not ready"
print(f"expected: a commit within {FAILOVER_TIMEOUT_S} s; actual: {has_committed=}")
sys.exit(not has_committed)
