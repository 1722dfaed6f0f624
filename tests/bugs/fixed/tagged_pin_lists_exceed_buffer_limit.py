"""Unread replies must stay within the port's 256 MiB of shared buffers and 128 KiB for each connection.

Clients send tagged `SNAPSHOT.LIST` commands and do not read. With --control the commands have no tags.
"""

import sys
import time

from cluster import Cluster

CONNECTION_COUNT, COMMAND_COUNT, PIN_COUNT = 40, 1500, 1000
# Capacity may be twice the bytes in use. The rest allows for waiting commands and the allocator.
LIMIT_MIB = 2 * 256 + 256
REQUEST = b"SNAPSHOT.LIST\r\n" if "--control" in sys.argv else b"TAG 1 SNAPSHOT.LIST\r\n"

with Cluster("--replicas", 1, "--candidates", 0, "--shards", 1, "--cache-size", "64MiB") as cluster:
    cluster.create()
    primary = cluster.connect("primary")
    lsn = primary.call("TXN.COMMIT", "first", "TIMEOUT", 5000, "ADD", 1, 0, 1)
    pin_count = sum(
        isinstance(primary.call("SNAPSHOT.PIN", lsn, 600_000), int) for _ in range(PIN_COUNT)
    )
    if pin_count < 0.9 * PIN_COUNT:
        print(f"set-up failed: pin_count={pin_count}")
        sys.exit(2)
    initial_mib, connections, growth_mib = cluster.get_memory_mib("replica-0")["RssAnon"], [], 0
    while len(connections) < CONNECTION_COUNT and growth_mib < 2 * LIMIT_MIB:
        connections.append(cluster.connect("replica-0"))
        connections[-1].socket.sendall(REQUEST * COMMAND_COUNT)
        time.sleep(0.3)
        growth_mib = cluster.get_memory_mib("replica-0")["RssAnon"] - initial_mib
    print(
        {
            name: value
            for name, value in cluster.get_metrics("replica-0").items()
            if name.startswith("port_") and "bytes" in name
        }
    )
print(
    f"expected: memory grows by under {LIMIT_MIB} MiB; actual: {growth_mib} MiB for {len(connections)} connections "
    f"that sent {len(REQUEST) * COMMAND_COUNT >> 10} KiB each"
)
sys.exit(1 if growth_mib > LIMIT_MIB else 0)
