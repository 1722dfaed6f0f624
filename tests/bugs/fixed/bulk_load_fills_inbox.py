"""A parallel bulk load with long timeouts fills the primary's 256 MiB inbox, which then refuses payments and resends.

The primary sends 10 MB/s. 320 connections each keep one commit of 1 MiB in flight. The control has 64.
"""

# cores: 4
import collections
import os
import sys
import threading
import time

import support
from cluster import Cluster

with Cluster("--no-tls", "--replicas", 0, "--shards", 1, "--cache-size", "256MiB", has_network=True).create() as nodes:
    connection = nodes.connect("primary")
    first_payment = ["TXN.COMMIT", support.create_uuid_v7(), "ADD", 7, 0, 1]
    connection.check_call(*first_payment)
    nodes.network.set_egress_rate("primary", 80_000)
    page, counts = os.urandom(8192), collections.defaultdict(collections.Counter)

    def get_kind(reply):
        return "ok" if isinstance(reply, int) else reply.kind

    def load_pages(first_page):
        loader = nodes.connect("primary", 600)
        operations = [part for index in range(PAGE_COUNT) for part in ("WRITE", first_page + index, 0, page)]
        try:
            while True:
                reply = loader.call("TXN.COMMIT", support.create_uuid_v7(), "TIMEOUT", 600_000, *operations)
                counts["bulk"][get_kind(reply)] += 1
                time.sleep(0.02)
        except OSError:
            pass

    PAGE_COUNT = int(os.environ.get("PAGE_COUNT", 128))
    for index in range(int(os.environ.get("CONNECTION_COUNT", 64 if "--control" in sys.argv else 320))):
        threading.Thread(target=load_pages, args=[1000 + PAGE_COUNT * index], daemon=True).start()
    time.sleep(5)
    end_time = time.monotonic() + 10
    while time.monotonic() < end_time:
        counts["payment"][get_kind(connection.call("TXN.COMMIT", support.create_uuid_v7(), "ADD", 7, 0, 1))] += 1
        counts["resend"][get_kind(connection.call(*first_payment))] += 1
        time.sleep(0.05)
    print("expected: every resend and most payments succeed; actual:", {name: dict(count) for name, count in counts.items()})
    has_failed = counts["resend"]["OVERLOADED"] > 0 or counts["payment"]["OVERLOADED"] > counts["payment"]["ok"]
os._exit(has_failed)
