"""A UUIDv7 from a time when every clock was a day ahead makes correct ids EXPIRED after the correction (invariant 16)."""

import sys
import time

import cluster
import support

OFFSET_SECONDS = 0 if "--control" in sys.argv else 86400
with cluster.Cluster("--replicas", 0) as nodes:
    for name in nodes.nodes:
        support.set_clock_offset(nodes, name, OFFSET_SECONDS)
    nodes.create()
    time.sleep(2)
    support.call_with_retry(
        nodes, "primary", "TXN.COMMIT", support.create_uuid_v7(OFFSET_SECONDS), "ADD", 1, 0, 1
    )
    for name in nodes.nodes:
        support.set_clock_offset(nodes, name, 0)
    time.sleep(3)
    support.commit_filler(nodes, "primary", support.REMEMBERED_ID_COUNT + 500_000)
    reply = support.call_with_retry(
        nodes, "primary", "TXN.COMMIT", support.create_uuid_v7(), "ADD", 1, 0, 1
    )
print(f"expected an LSN for a new UUIDv7 on correct clocks; actual {str(reply)[:120]}")
sys.exit(not isinstance(reply, int))
