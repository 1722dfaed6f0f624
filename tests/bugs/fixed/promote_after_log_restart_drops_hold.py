"""With relays, a `promote` after a graceful restart of the log leader expires a snapshot within one `retention` of its hold.

A new log leader has no holds until they are renewed. Computes cover that interval with the holds of the previous leader's
last status, but a candidate behind a relay has never received one. No compute restarts, and nothing crashes.
The control has six replicas, and so no relay.
"""

# cores: 4
import signal
import sys
import threading
import time
import uuid

from cluster import Cluster, ReplyError

replica_count = 6 if "--control" in sys.argv else 7
RENEWAL_INTERVAL_S = 6
options = ["--replicas", replica_count, "--candidates", 2, "--retention", "12s"]


def write_continuously():
    while True:
        nodes.try_call("replica-4", "PRIMARY", 100, "TXN.COMMIT", uuid.uuid4().hex, "ADD", 7, 0, 1)
        time.sleep(0.05)


def renew_hold(duration_s):
    """Returns the first `TOOOLD` within `duration_s`, or None. It returns directly after a renewal."""
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        time.sleep(RENEWAL_INTERVAL_S)
        for command in (["SNAPSHOT.HOLD", lsn], ["PAGE.READ", "AT", lsn, "FORMAT", "I64", 7, 0, 8]):
            reply = reader.call(*command)
            if isinstance(reply, ReplyError) and reply.kind == "TOOOLD":
                return reply


with Cluster(*options).create() as nodes:
    reader = nodes.connect("replica-3")
    time.sleep(2)
    lsn = nodes.connect("primary").check_call("TXN.COMMIT", "deposit", "ADD", 7, 0, 100)
    threading.Thread(target=write_continuously, daemon=True).start()
    leader = nodes.find_log_leader()
    candidate = "replica-0"
    metrics = nodes.get_metrics(candidate)
    error = renew_hold(15)
    assert error is None, f"the hold failed before the fault: {error}"
    held_at = time.monotonic()
    counter = "relay_direct_status_reads_total"
    direct_read_count = nodes.get_metrics(candidate).get(counter, 0) - metrics.get(counter, 0)
    print(f"{direct_read_count=} level={metrics.get('relay_level')}", end=" ")
    time.sleep(0.5)
    nodes.kill_node(leader, signal.SIGTERM)
    nodes.start_node(leader)
    assert nodes.wait_ready(5) is not None
    time.sleep(1)
    nodes.check_command("promote", candidate)
    time.sleep(2)
    reply = reader.call("PAGE.READ", "AT", lsn, "FORMAT", "I64", 7, 0, 8)
    hold_age_s = round(time.monotonic() - held_at, 1)
    assert hold_age_s < 11, f"{hold_age_s=} is not within the retention"

print(f"expected: {lsn=} is readable for 12 s after its hold; actual: {hold_age_s=} {reply=}")
sys.exit(isinstance(reply, ReplyError))
