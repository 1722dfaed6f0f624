"""Sends the backlog of a 3 s pause to the promoted candidate, and continues at 95% of the measured capacity.

`--control` tags the same commits."""

import signal
import statistics
import sys
import threading
import time

from cluster import Cluster, ReplyError
from overload_support import IS_CONTROL, create_payment


def create_commit(options):
    return create_payment(1)[:2] + [*options, "WRITE", 1, 0, "x" * 1000]


def run_load(connection, rate, seconds, backlog_seconds, is_tagged, options=()):
    """Returns (send time, latency, success) for each commit. Times start at the first send."""
    origin, count, rows = time.monotonic(), int(rate * (seconds + backlog_seconds)), []

    def get_due_time(index):
        return max(0, index / rate - backlog_seconds)

    def send_commits():
        for first in range(0, count, 20):
            time.sleep(max(0, origin + get_due_time(first) - time.monotonic()))
            connection.send_commands(
                [
                    ["TAG", index] * is_tagged + create_commit(options)
                    for index in range(first, min(count, first + 20))
                ]
            )

    threading.Thread(target=send_commits, daemon=True).start()
    for index in range(count):
        index, reply = connection.read_reply() if is_tagged else (index, connection.read_reply())
        rows.append(
            (
                get_due_time(index),
                time.monotonic() - origin - get_due_time(index),
                not isinstance(reply, ReplyError),
            )
        )
    return rows


with Cluster(
    "--no-tls",
    "--replicas",
    1,
    "--candidates",
    1,
    "--shards",
    1,
    "--cache-size",
    "64MiB",
    has_network=True,
) as nodes:
    nodes.create()
    for name in nodes.computes:
        nodes.network.set_egress_rate(name, 16_000)
    # A refused commit would count toward the capacity.
    rows = run_load(nodes.connect("primary", 60), 8000, 0, 1, False, ["TIMEOUT", 60_000])
    assert all(row[2] for row in rows)
    rate = 0.95 * 5000 / (rows[-1][1] - rows[-5001][1])
    nodes.signal_node("primary", signal.SIGSTOP)
    time.sleep(3)
    nodes.signal_node("primary", signal.SIGCONT)
    if not nodes.get_admin("replica-0", "/primary") or rate < 1300:
        print(f"set-up failed: primary={nodes.find_primary()} rate={rate:.0f}")
        sys.exit(2)
    rows = run_load(nodes.connect("replica-0", 60), rate, 16, 3, IS_CONTROL)
    print(
        f"rate={rate:.0f}; median latency by second:",
        *(
            f"{statistics.median(row[1] for row in rows if int(row[0]) == second):.2f}"
            for second in range(16)
        ),
    )
    timely_share = statistics.mean(row[2] and row[1] <= 1 for row in rows if row[0] >= 8)
    print(
        f"expected: 80% of the commits sent 8 to 16 s after the backlog succeed within 1 s; actual: {timely_share:.1%}"
    )
    sys.exit(int(timely_share < 0.8))
