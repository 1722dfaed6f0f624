#!/usr/bin/env python3
"""After a restart of the primary, the horizon passes the LSN of the newest commit, which no commit has superseded.

With --control, the primary is not restarted.
"""

import signal
import sys
import time

from cluster import Cluster, ReplyError, wait_until

with Cluster("--replicas", 1, "--retention", "3s") as nodes:
    nodes.create()
    lsn = nodes.connect("primary").call(
        "TXN.COMMIT", "only-commit", "TIMEOUT", 5000, "ADD", 7, 0, 100
    )
    time.sleep(6)
    if "--control" not in sys.argv:
        nodes.kill_node("primary", signal.SIGTERM)
        nodes.start_node("primary")
    if not isinstance(lsn, int) or wait_until(nodes.find_primary, 20) is None:
        print(f"expected: a commit and a primary; actual: reply={lsn}")
        sys.exit(2)
    time.sleep(7)
    replies = [
        nodes.connect(name).call("PAGE.READ", "AT", lsn, "TIMEOUT", 5000, "FORMAT", "I64", 7, 0, 8)
        for name in nodes.computes
    ]
    print("LATEST:", nodes.connect("primary").call("PAGE.READ", "FORMAT", "I64", 7, 0, 8))
    print("SNAPSHOT.PIN:", nodes.connect("primary").call("SNAPSHOT.PIN", lsn, 1000))
print(f"expected: AT {lsn}, the newest commit, returns 100 on both computes; actual: {replies}")
sys.exit(int(any(isinstance(reply, ReplyError) and reply.kind == "TOOOLD" for reply in replies)))
