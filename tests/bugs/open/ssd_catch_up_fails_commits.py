"""Replicas that restart with SSD tiers fill the log nodes' links, and 30 to 45% of commits get OVERLOADED until every tier has caught up.

Each tier subscribes to the log directly and with no pacing, for up to 4 GiB, although it is only a cache. Here six of ten replicas missed 40 MiB,
each log node's link has 5 MB/s, and the commits need 0.64 MB/s. With --control, the replicas have no SSD tier.
"""

# trigger: depends on timing
# cores: 4

import collections
import os
import signal
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

import cluster
import support

IS_CONTROL = "--control" in sys.argv
WRITER_COUNT, DURATION_S = 8, 15
options = ["--replicas", 10, "--shards", 1, "--cache-size", "4MiB", "--log-memory", "4MiB", "--fill-seed", 1]
options += [] if IS_CONTROL else ["--set", "ssd_cache_size=8MiB"]
with cluster.Cluster(*options, has_network=True).create() as nodes:
    restarted_names = [f"replica-{index}" for index in range(4, 10)]

    def fill_tiers():
        slices = [value for index in range(300) for value in (1_000_000 + 64 * index, 0, 8)]
        for name in restarted_names:
            nodes.try_call(name, "PAGE.READ", "TIMEOUT", 10000, *slices)
        return IS_CONTROL or all(nodes.get_metrics(name)["ssd_pages"] > 0 for name in restarted_names)

    def write_commits(page):
        """Offers 80 kB/s. Returns the kind of each reply."""
        connection, deadline, kinds = nodes.connect("primary", 60), time.monotonic() + DURATION_S, []
        while (started_at := time.monotonic()) < deadline:
            reply = connection.call("TXN.COMMIT", uuid.uuid4(), "WRITE", page, 0, os.urandom(8000))
            kinds.append("OK" if isinstance(reply, int) else reply.kind)
            time.sleep(max(0, started_at + 0.1 - time.monotonic()))
        return kinds

    assert cluster.wait_until(fill_tiers, 60, 0.5) is not None, "a tier has no page"
    for name in restarted_names:
        nodes.signal_node(name, signal.SIGTERM)
    for name in restarted_names:
        nodes.kill_node(name, signal.SIGTERM)
        for path in nodes.list_shared_files(name):
            os.unlink(path)
    end_lsn = support.write_random_pages(nodes, 40 * 128)
    for name in set(nodes.computes) - set(restarted_names):
        assert isinstance(support.read_number(nodes, name, 0, "MIN", end_lsn), int)
    time.sleep(3)
    for name in nodes.logs:
        nodes.network.set_egress_rate(name, 40_000)
    with ThreadPoolExecutor(WRITER_COUNT) as pool:
        results = pool.map(write_commits, range(WRITER_COUNT))
        time.sleep(2)
        support.start_nodes(nodes, restarted_names)
        reply_counts = collections.Counter(kind for kinds in results for kind in kinds)
    replayed_mib = sum(nodes.get_metrics(name).get("ssd_replayed_bytes_total", 0) for name in restarted_names) // 2**20
    assert not nodes.list_unready(), f"unready={nodes.list_unready()}"
message = f"expected: 95% of commits succeed; actual: reply_counts={dict(reply_counts)} {replayed_mib=}"
support.exit_with_result(reply_counts["OK"] >= 0.95 * reply_counts.total(), message)
