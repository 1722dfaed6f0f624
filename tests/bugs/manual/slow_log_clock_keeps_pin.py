#!/usr/bin/env python3
"""A pin outlives its expiry, and holds the horizon, if only the log leader's wall clock is behind.

Requires FAKETIME_LIBRARY. With --control, a follower's clock is stepped instead.
"""

import sys
import time

from cluster import Cluster, wait_until
from support import set_clock_offset

with Cluster("--replicas", 0, "--retention", "1s") as nodes:
    for name in nodes.logs:
        set_clock_offset(nodes, name, 0)
    nodes.create()
    leader = nodes.find_log_leader()
    set_clock_offset(
        nodes,
        next(name for name in nodes.logs if (name == leader) != ("--control" in sys.argv)),
        -3600,
    )
    time.sleep(2.5)
    connection = nodes.connect("primary")
    lsn = connection.call("TXN.COMMIT", "first", "TIMEOUT", 5000, "ADD", 7, 0, 1)
    pin = connection.call("SNAPSHOT.PIN", lsn, 1000)
    connection.call("TXN.COMMIT", "second", "TIMEOUT", 5000, "ADD", 7, 0, 1)
    removal_seconds = wait_until(lambda: connection.call("SNAPSHOT.LIST") == [], 20)
    print(f"pins={connection.call('SNAPSHOT.LIST')} unix_ms={int(time.time() * 1000)}")
    if not isinstance(pin, int) or nodes.find_log_leader() != leader:
        print(f"expected: a pin and one leader; actual: pin={pin}")
        sys.exit(2)
print(
    "expected: a pin with ttl_ms=1000 is removed after at most 2 s; actual:",
    "listed after 20 s" if removal_seconds is None else f"removed after {removal_seconds:.1f} s",
)
sys.exit(int(removal_seconds is None))
