"""A parallel bulk load with `TIMEOUT 600000` got almost every commit with the default timeout refused.

A payment is sent every 20 ms beside 8 pipelines. It waits behind their running commits, so on a slow machine a few
can miss their timeout. The bug refused over 80%. The control's load has one connection.
"""
# cores: 8

import sys
import time
from collections import Counter

from bulk_load_support import BulkLoad, get_reply_kind
from cluster import Cluster

CONNECTION_COUNT = 1 if "--control" in sys.argv else 8
MAX_FAILED_SHARE = 0.1

with Cluster("--replicas", 0, "--copies", 1).create() as cluster:
    connection, payment_counts, max_latency_s = cluster.connect("primary"), Counter(), 0
    connection.check_call("TXN.COMMIT", "first", "TIMEOUT", 30_000, "ADD", 900_000, 0, 1)
    load = BulkLoad(cluster, CONNECTION_COUNT, 16_000, ["TIMEOUT", 600_000])
    while load.is_running():
        start = time.monotonic()
        reply = connection.call("TXN.COMMIT", f"payment-{start}", "ADD", 900_000, 0, 1)
        payment_counts[get_reply_kind(reply)] += 1
        max_latency_s = max(max_latency_s, time.monotonic() - start)
        time.sleep(0.02)
    load_counts = load.collect_reply_counts()
print(f"{payment_counts=} {max_latency_s=:.2f} {load_counts=}")
failed_share = 1 - payment_counts["OK"] / payment_counts.total()
sys.exit(failed_share > MAX_FAILED_SHARE or set(load_counts) != {"OK"})
