"""After `SIGTERM`, a waiting read must not keep the primary in its role for 7.5 s.

With --control, no read is waiting.
"""

# cores: 4
import signal
import sys
import time

import cluster
from support import create_uuid_v7

FAILOVER_TIMEOUT_S = 6

with cluster.Cluster("--replicas", 1, "--candidates", 1, "--shards", 1) as nodes:
    primary = nodes.create().find_primary()
    (candidate,) = set(nodes.computes) - {primary}
    connection = nodes.connect(primary)
    if "--control" not in sys.argv:
        # The tagged PING is answered once the read, which waits for a future LSN, is running.
        read = ("TAG", 1, "PAGE.READ", "MIN", 10**9, "TIMEOUT", 20_000, 1, 0, 8)
        connection.send_commands([read, ("TAG", 2, "PING")])
        assert connection.read_reply()[0] == 2
    commit = ("TXN.COMMIT", create_uuid_v7(), "ADD", 1, 0, 1)
    connection_to_candidate, start = nodes.connect(candidate), time.monotonic()
    nodes.signal_node(primary, signal.SIGTERM)
    elapsed = cluster.wait_until(lambda: isinstance(connection_to_candidate.call(*commit), int), 60)
    assert elapsed is not None, "the candidate never took over"
    has_committed = time.monotonic() - start < FAILOVER_TIMEOUT_S
print(f"expected: a commit within {FAILOVER_TIMEOUT_S} s of SIGTERM; actual: {has_committed=}")
sys.exit(not has_committed)
