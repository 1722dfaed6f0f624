"""While a bulk load keeps 64 MiB of appends in flight, the horizon stops and no pin expires.

The primary skips its retention tick whenever its append queue is full. Loaders that follow the manual
(a long TIMEOUT, and a retry after OVERLOADED) keep it full on a log that is slower than they are. Page
nodes then keep every version of the load, although it overwrites the same 8 MiB, and an expired pin stays.
With --control, 4 connections have at most 32 MiB in flight, and commit at the same rate.
"""

import os
import random
import sys
import threading
import time

import cluster

CONNECTION_COUNT = 4 if "--control" in sys.argv else 16
PIPELINE_LENGTH = 1
PAGES_PER_COMMIT = 1000
LOAD_SECONDS = 40
LOG_LINK_KILOBITS = 240_000
OPTIONS = "--no-tls --retention 2s --set max_staleness=1s --set log_retention=2s".split()
stop_event = threading.Event()


def run_loader(nodes, index):
    generator, connection = random.Random(index), nodes.connect("primary", 120)
    pages = range(PAGES_PER_COMMIT)
    writes = [word for page in pages for word in ("WRITE", page, 0, os.urandom(cluster.PAGE_SIZE))]

    def send_commit():
        connection.send_commands([["TXN.COMMIT", cluster.create_uuid7(generator), "TIMEOUT", 600_000, *writes]])

    for _ in range(PIPELINE_LENGTH):
        send_commit()
    while not stop_event.is_set():
        if not isinstance(reply := connection.read_reply(), int):
            assert reply.kind == "OVERLOADED", reply
            time.sleep(0.02)
        send_commit()


with cluster.Cluster("--replicas", 0, "--shards", 1, *OPTIONS, has_network=True).create() as nodes:
    nodes.network.set_egress_rate("primary", LOG_LINK_KILOBITS)
    connection = nodes.connect("primary")
    lsn = connection.check_call("TXN.COMMIT", "first", "TIMEOUT", 600_000, "ADD", 100_000, 0, 1)
    connection.check_call("SNAPSHOT.PIN", lsn, 5000)
    pin_expires_at = time.monotonic() + 5
    for index in range(CONNECTION_COUNT):
        threading.Thread(target=run_loader, args=(nodes, index), daemon=True).start()
    pin_delay_s, samples, deadline = 0, [], time.monotonic() + LOAD_SECONDS
    while time.monotonic() < deadline:
        time.sleep(0.5)
        if connection.call("SNAPSHOT.LIST") != []:
            pin_delay_s = time.monotonic() - pin_expires_at
        samples.append((time.monotonic(), nodes.get_metrics("page-0")))
    stop_event.set()
    assert samples[-1][1]["lsn"] > 400 << 20, f"the load was too slow: lsn={samples[-1][1]['lsn']}"
    # The age of a horizon is the time since the page node applied a later LSN.
    horizon_age_s = max(
        now - next((at for at, earlier in samples if earlier["lsn"] > metrics["horizon_lsn"]), now)
        for now, metrics in samples[30:]
    )
    disk_mib = max(metrics["disk_bytes"] for _, metrics in samples) / 2**20
    threading.excepthook = lambda _: None
print(
    "expected: the pin is removed within 1 s, and the page nodes' horizon is about 4 s old; "
    f"actual: {pin_delay_s=:.1f} {horizon_age_s=:.1f} {disk_mib=:.0f} log_mib={samples[-1][1]['lsn'] / 2**20:.0f}"
)
sys.exit(horizon_age_s > 12)
