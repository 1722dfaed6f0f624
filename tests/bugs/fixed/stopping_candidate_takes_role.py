"""A candidate that is shutting down accepts no commit, so it must not take the primary's role.

A waiting read prolongs its shutdown. With --control, there is none.
"""

import signal
import sys

from cluster import Cluster, wait_until

with Cluster("--replicas", 1, "--candidates", 1, "--shards", 1) as nodes:
    connection = nodes.create().connect("replica-0")
    # A candidate that has not seen the writer waits ten times as long.
    assert wait_until(lambda: nodes.get_admin("replica-0", "/primary"), 1) is None
    if "--control" not in sys.argv:
        connection.send_commands([("TAG", 1, "PAGE.READ", "MIN", 1 << 20, "TIMEOUT", 7000, 1, 0, 8)])
    assert connection.call("TAG", 2, "PING")[0] == 2
    leader = nodes.find_log_leader()
    lsn = nodes.get_metrics(leader)["lsn"]
    nodes.signal_node("replica-0", signal.SIGTERM)
    assert wait_until(lambda: not nodes.get_admin("replica-0", "/ready"), 30) is not None
    nodes.kill_node("primary")
    elapsed = wait_until(lambda: nodes.get_metrics(leader)["lsn"] > lsn, 3)
print(f"expected: no new epoch record; actual: {elapsed=}")
sys.exit(elapsed is not None)
