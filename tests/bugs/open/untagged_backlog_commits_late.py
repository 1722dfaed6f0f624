"""A backlog of untagged commits is not shed: they succeed seconds after their timeout of 1 s.

With --control, the backlog is too short for that.
"""

import sys
import threading
import time

import cluster
import support

# The link carries under 2,000 of them a second.
COMMIT_COUNT = 100 if "--control" in sys.argv else 10_000
with cluster.Cluster("--replicas", 0, "--shards", 1, has_network=True) as nodes:
    nodes.create()
    nodes.network.set_egress_rate("primary", 16_000)
    commits = [
        ["TXN.COMMIT", support.create_uuid_v7(), "WRITE", 1, 0, "x" * 1000]
        for _ in range(COMMIT_COUNT)
    ]
    connection, start = nodes.connect("primary", 60), time.monotonic()
    threading.Thread(target=connection.send_commands, args=[commits], daemon=True).start()
    late_count = sum(
        isinstance(connection.read_reply(), int) and time.monotonic() - start > 3 for _ in commits
    )
print(f"expected: no commit succeeds 3 s after the backlog began; actual: late_count={late_count}")
sys.exit(late_count > 0)
