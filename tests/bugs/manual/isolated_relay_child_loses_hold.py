"""A relay's child that is cut off from the log nodes answers OK to each `SNAPSHOT.HOLD`, and the LSN expires.

The child stays ready and serves `LATEST` through its parent, but it sends its holds only to the log.
With --control, no link is cut.
"""

# cores: 4
import sys
import time
import uuid

from cluster import Cluster, ReplyError, wait_until

CHILD = "replica-6"

with Cluster("--replicas", 7, "--shards", 1, "--retention", "2s", has_network=True).create() as nodes:
    primary, reader = nodes.connect("primary"), nodes.connect(CHILD)

    def has_parent():
        primary.check_call("TXN.COMMIT", uuid.uuid4().hex, "ADD", 8, 0, 1)
        return nodes.get_metrics(CHILD)["relay_received_bytes_total"] > 0

    assert wait_until(has_parent, 30) is not None, f"{CHILD} has no parent"
    reader.check_call("PAGE.READ", "LATEST", 8, 0, 8)
    if "--control" not in sys.argv:
        nodes.network.cut_links([(CHILD, name) for name in nodes.logs])
    lsn = primary.check_call("TXN.COMMIT", "deposit", "ADD", 7, 0, 100)
    error, deadline = None, time.monotonic() + 10
    while error is None and time.monotonic() < deadline:
        reply = reader.call("SNAPSHOT.HOLD", lsn)
        if isinstance(reply, ReplyError) and reply.kind == "TOOOLD":
            error = reply
        primary.check_call("TXN.COMMIT", uuid.uuid4().hex, "ADD", 7, 0, 1)
        time.sleep(0.1)

print(f"expected: the held {lsn=} stays readable; actual: {error=}")
sys.exit(1 if error else 0)
