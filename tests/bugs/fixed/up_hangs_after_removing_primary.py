"""`up --replicas 1` removes a promoted replica, and then waits 300 s for a primary and fails (D3, D6).

With --control, the promoted replica is the one that remains.
"""

import sys

from cluster import Cluster

with Cluster("--replicas", 2, is_supervised=True) as nodes:
    nodes.connect("primary", 3).check_call("TXN.COMMIT", "first", "ADD", 1, 0, 100)
    nodes.check_command("promote", "replica-0" if "--control" in sys.argv else "replica-1")
    nodes.check_command("down")
    status, _ = nodes.run_command("up", "--detach", "--replicas", 1, timeout=20)
    if status == 0:
        connection = nodes.connect("primary", 3)
        reply = connection.check_call("PAGE.READ", "LATEST", "FORMAT", "I64", 1, 0, 8)
        assert int(reply[1][1]) == 100, reply
print(f"expected status 0 or 2 from up within 20 s; actual status={status}")
sys.exit(status not in (0, 2))
