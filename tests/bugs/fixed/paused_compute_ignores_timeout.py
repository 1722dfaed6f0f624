#!/usr/bin/env python3
"""A compute that resumes from a pause runs the commits whose timeouts passed while they were in its sockets.

With --control, the pause is shorter than the timeout.
"""

import signal
import sys
import time

from cluster import Cluster

TIMEOUT_MS, CONNECTION_COUNT, ROUND_COUNT = 1000, 10, 3
pause_seconds = 0.2 if "--control" in sys.argv else 4
late_count = 0
with Cluster("--replicas", 0) as nodes:
    nodes.create()
    connections = [nodes.connect("primary") for _ in range(CONNECTION_COUNT)]
    for round_index in range(ROUND_COUNT):
        replies = [
            connection.call(
                "TXN.COMMIT", f"warm-{round_index}-{index}", "TIMEOUT", 10000, "ADD", 7, 0, 1
            )
            for index, connection in enumerate(connections)
        ]
        if not all(isinstance(reply, int) for reply in replies):
            print(f"expected: commits succeed before the pause; actual: {replies}")
            sys.exit(2)
        time.sleep(0.5)
        nodes.signal_node("primary", signal.SIGSTOP)
        time.sleep(0.2)
        for index, connection in enumerate(connections):
            connection.send_commands(
                [
                    [
                        "TXN.COMMIT",
                        f"late-{round_index}-{index}",
                        "TIMEOUT",
                        TIMEOUT_MS,
                        "ADD",
                        7,
                        0,
                        1,
                    ]
                ]
            )
        sent = time.monotonic()
        time.sleep(pause_seconds)
        is_past_deadline = time.monotonic() - sent > 2 * TIMEOUT_MS / 1000
        nodes.signal_node("primary", signal.SIGCONT)
        replies = [connection.read_reply() for connection in connections]
        print(f"pause_seconds={pause_seconds} replies={replies}")
        late_count += sum(isinstance(reply, int) and is_past_deadline for reply in replies)
print(
    f"expected: no commit starts after its timeout has passed; actual: {late_count} of {ROUND_COUNT * CONNECTION_COUNT} started and committed"
)
sys.exit(int(late_count > 0))
