"""After a clean stop and start of all nodes, `primary` takes the role from a promoted replica.

The two race for the next epoch, so the script repeats. With --control, SIGKILL stops the nodes.
"""

import signal
import sys

from cluster import Cluster, wait_until
from sqlite_support import IS_CONTROL
from support import start_nodes

RESTART_COUNT = 8

primaries = []
with Cluster("--replicas", 1, "--cache-size", "8MiB").create() as nodes:
    for _ in range(RESTART_COUNT):
        status, output = nodes.run_command("promote", "replica-0")
        assert status == 0, output
        for name in [*nodes.computes, *nodes.pages, *nodes.logs]:
            nodes.kill_node(name, signal.SIGKILL if IS_CONTROL else signal.SIGTERM)
        start_nodes(nodes, nodes.nodes)
        assert nodes.wait_ready(60) is not None, nodes.list_unready()
        assert wait_until(nodes.find_primary, 30) is not None, "no primary"
        primaries.append(nodes.find_primary())
print(f"expected: always replica-0; actual: {primaries=}")
sys.exit(set(primaries) != {"replica-0"})
