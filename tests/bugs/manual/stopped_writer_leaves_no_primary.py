"""A `primary` node that starts together with the log stays a replica if the last writer stays down.

That writer is a promoted replica that stopped cleanly. A loaded machine can delay the node's first
status past the leader's first second, which hides the bug.

--control: the node starts 2 s after the log is ready.
"""

import signal
import sys
import time

from cluster import Cluster, wait_until
from support import call_with_retry, start_nodes

with Cluster("--replicas", 1, "--cache-size", "8MiB").create() as nodes:
    status, output = nodes.run_command("promote", "replica-0")
    assert status == 0, output
    for name in [*nodes.computes, *nodes.pages, *nodes.logs]:
        nodes.kill_node(name, signal.SIGTERM)

    def wait_until_ready(stopped_names):
        assert wait_until(lambda: nodes.list_unready() == stopped_names, 60) is not None

    if "--control" in sys.argv:
        start_nodes(nodes, [*nodes.logs, *nodes.pages])
        wait_until_ready(nodes.computes)
        time.sleep(2)
        nodes.start_node("primary")
    else:
        start_nodes(nodes, ["primary", *nodes.logs, *nodes.pages])
    wait_until_ready(["replica-0"])
    reply = call_with_retry(nodes, "primary", "TXN.COMMIT", "a", "ADD", 9, 0, 1, timeout=15)
print(f"expected: the only running compute commits; actual: {reply=}")
sys.exit(not isinstance(reply, int))
