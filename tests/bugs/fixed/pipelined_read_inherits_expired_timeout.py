"""A `LATEST` read that waited behind its connection's commit must get its whole timeout.

The pipeline is a read, a commit and a read, and the log nodes pause for 1.5 s. With --control the
first read has a timeout that outlasts the pause.
"""

import signal
import sys
import time

from cluster import Cluster, ReplyError

FIRST_TIMEOUT_MS = 10_000 if "--control" in sys.argv else 1000

with Cluster(
    "--replicas",
    1,
    "--candidates",
    0,
    "--shards",
    1,
    "--cache-size",
    "64MiB",
    "--fetch-delay",
    "2ms..5ms",
) as cluster:
    cluster.create()
    connection, failed_count, round_count = cluster.connect("primary"), 0, 5
    for index in range(round_count):
        for name in cluster.logs:
            cluster.signal_node(name, signal.SIGSTOP)
        time.sleep(0.1)
        connection.send_commands(
            [
                ("PAGE.READ", "TIMEOUT", FIRST_TIMEOUT_MS, 1, 0, 8),
                ("TXN.COMMIT", f"id-{index}", "TIMEOUT", 10_000, "ADD", 1, 0, 1),
                ("PAGE.READ", 1, 0, 8, 1_000_000 * (index + 1), 0, 8),
            ]
        )
        time.sleep(1.4)
        for name in cluster.logs:
            cluster.signal_node(name, signal.SIGCONT)
        _, commit_reply = connection.read_reply(), connection.read_reply()
        start = time.monotonic()
        read_reply = connection.read_reply()
        elapsed_ms = (time.monotonic() - start) * 1000
        if not isinstance(commit_reply, int):
            print(f"set-up failed: commit_reply={commit_reply}")
            sys.exit(2)
        print(f"{elapsed_ms:.0f} ms after the commit's reply: {read_reply}")
        failed_count += (
            isinstance(read_reply, ReplyError) and read_reply.kind == "TIMEOUT" and elapsed_ms < 500
        )
        time.sleep(1)
print(
    f"expected: the last read has 1,000 ms from its start; actual: {failed_count} of {round_count} got TIMEOUT at once"
)
sys.exit(1 if failed_count else 0)
