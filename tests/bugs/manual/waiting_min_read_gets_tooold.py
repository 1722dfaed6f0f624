"""`MIN` must give TOOOLD only after a restore, not when its miss waits for longer than `retention`.

With --control, `retention` exceeds the wait.
"""

import signal
import sys
import time

from cluster import Cluster, ReplyError, wait_until
from support import call_with_retry

retention = "1h" if "--control" in sys.argv else "2s"
options = ("--retention", retention, "--set", "max_staleness=1s", "--set", "prewarm=false")

with Cluster("--replicas", 1, "--shards", 1, *options) as nodes:
    nodes.create()
    token = call_with_retry(nodes, "primary", "TXN.COMMIT", "first", "WRITE", 1, 0, "a")
    for name in nodes.pages:
        nodes.kill_node(name, signal.SIGTERM)
    connection = nodes.connect("replica-0", 130)
    connection.send_commands([["PAGE.READ", "MIN", token, "TIMEOUT", 120_000, 1, 0, 1]])
    assert wait_until(lambda: nodes.get_metrics("replica-0").get("cache_misses_total"), 30)
    lsn = call_with_retry(nodes, "primary", "TXN.COMMIT", "second", "WRITE", 1, 0, "b")
    assert isinstance(lsn, int), lsn

    def has_expired():
        return nodes.get_metrics("replica-0").get("retention_horizon_lsn", 0) > token

    assert "--control" in sys.argv or wait_until(has_expired, 30), "the horizon did not move"
    # The page nodes apply a horizon 2 * max_staleness after they receive it.
    nodes.signal_node("replica-0", signal.SIGSTOP)
    for name in nodes.pages:
        nodes.start_node(name)
    assert wait_until(lambda: all(nodes.get_admin(name, "/ready") for name in nodes.pages), 30)
    time.sleep(5)
    nodes.signal_node("replica-0", signal.SIGCONT)
    reply = connection.read_reply()
print(f"expected: the page, or TIMEOUT; actual: {reply}")
sys.exit(isinstance(reply, ReplyError) and reply.kind == "TOOOLD")
