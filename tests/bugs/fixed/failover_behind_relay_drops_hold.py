"""In a fleet with relays, a failover expires a snapshot that `SNAPSHOT.HOLD` keeps renewing.

With over six replicas, a candidate gets the log's status from its relay, and that status lacks the
held LSN. Once it is the primary, its first retention record moves the horizon past every hold.
The log and the reader's node run without a fault. The control has six replicas, and so no relay.
"""

# cores: 4
import sys
import time
import uuid

from cluster import Cluster, ReplyError, wait_until

replica_count = 6 if "--control" in sys.argv else 7
options = ["--replicas", replica_count, "--candidates", 2, "--retention", "2s"]


def hold_under_writes(seconds):
    """Renews the hold ten times a second. Returns the first `TOOOLD`, or None."""
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        reader.call("PRIMARY", 100, "TXN.COMMIT", uuid.uuid4().hex, "ADD", 7, 0, 1)
        for command in (["SNAPSHOT.HOLD", lsn], ["PAGE.READ", "AT", lsn, "FORMAT", "I64", 7, 0, 8]):
            reply = reader.call(*command)
            if isinstance(reply, ReplyError) and reply.kind == "TOOOLD":
                return reply
        time.sleep(0.1)


with Cluster(*options).create() as nodes:
    reader = nodes.connect("replica-3")
    time.sleep(2)
    lsn = nodes.connect("primary").check_call("TXN.COMMIT", "deposit", "ADD", 7, 0, 100)
    error = hold_under_writes(5)
    assert error is None, f"the hold failed before the failover: {error}"
    nodes.kill_node("primary")
    error = hold_under_writes(4)
    assert wait_until(nodes.find_primary, 5) is not None, "no candidate took over"

print(f"expected: the held {lsn=} stays readable; actual: {error=}")
sys.exit(1 if error else 0)
