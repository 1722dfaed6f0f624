"""A starting `primary` node stays a replica if the log's leader dies in its first second.

The last writer is a promoted replica that stays down. A loaded machine can delay the node's first
status past the kill, or the kill past that second, which hides the bug.

--control: the leader dies after the node is ready.
"""

import signal
import sys
import time

from cluster import Cluster, wait_until
from support import call_with_retry, start_nodes

with Cluster("--replicas", 1, "--cache-size", "8MiB").create() as nodes:
    status, output = nodes.run_command("promote", "replica-0")
    assert status == 0, output
    for name in [*nodes.computes, *nodes.logs]:
        nodes.kill_node(name, signal.SIGTERM)
    start_nodes(nodes, ["primary", *nodes.logs])
    assert wait_until(nodes.find_log_leader, 60, 0.01) is not None, "no log leader"
    leader = nodes.find_log_leader()
    time.sleep(0.6)
    if "--control" in sys.argv:
        assert wait_until(lambda: nodes.get_admin("primary", "/ready"), 60) is not None
    nodes.kill_node(leader)
    nodes.start_node(leader)
    assert wait_until(lambda: nodes.list_unready() == ["replica-0"], 60) is not None
    reply = call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 9, 0, 1, timeout=10)
print(f"expected: the only running compute commits; actual: {reply=}")
sys.exit(not isinstance(reply, int))
