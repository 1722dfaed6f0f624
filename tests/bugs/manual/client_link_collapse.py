"""Limits the primary's incoming link, and runs a load that fits it, a short burst, and the first load again.

`--control` omits the burst."""

import subprocess
import sys

from clients_support import get_driver
from cluster import Cluster
from overload_support import (
    IS_CONTROL,
    get_option,
    get_received_bytes,
    set_ingress_rate,
)

RATE, BURST_RATE, BURST_SECONDS = (
    get_option("rate", 1300),
    get_option("burst", 4000),
    get_option("burst_seconds", 8),
)

with Cluster(
    "--replicas", 1, "--shards", 1, "--fill-seed", 1, "--cache-size", "64MiB", has_network=True
) as nodes:
    driver = get_option("driver", "") or get_driver("overload_driver")
    nodes.create()
    set_ingress_rate(nodes, "primary", get_option("kbit", 16_000))
    arguments = [
        nodes.file,
        get_option("clients", 4),
        600,
        get_option("pages", 1_000_000),
        f"{RATE}:5",
        f"{RATE if IS_CONTROL else BURST_RATE}:{BURST_SECONDS}",
        f"{RATE}:12",
    ]
    process = subprocess.Popen([driver, *map(str, arguments)], stdout=subprocess.PIPE, text=True)
    process.stdout.readline()
    rows, last_bytes = [], get_received_bytes(nodes, "primary")
    for line in process.stdout:
        received_bytes = get_received_bytes(nodes, "primary")
        print(f"link_kB={(received_bytes - last_bytes) // 1000}", line.strip())
        last_bytes = received_bytes
        rows.append([int(word) for word in line.split()[:4]])
    if len(rows) < 17 + BURST_SECONDS or sum(row[3] for row in rows[:5]) > RATE // 20:
        print("set-up failed: the link does not sustain the base rate")
        sys.exit(2)
    burst_end = 5 + BURST_SECONDS
    success_rate = sum(row[2] for row in rows[burst_end - 4 : burst_end]) // 4
    # A call that fails in these rows started at least 2 s after the burst.
    failure_count = sum(row[3] for row in rows[burst_end + 4 :])
    print(
        f"expected: at least {RATE * 8 // 10} commits/s in the burst's last 4 s; actual: {success_rate}, "
        f"and {failure_count} failures from 4 s after it"
    )
    sys.exit(int(success_rate < RATE * 8 // 10))
