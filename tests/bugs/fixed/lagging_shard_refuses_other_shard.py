"""With roll_forward = false, 32 misses that wait for a lagging shard get reads of a healthy shard refused.

The healthy shard is 20 ms behind the log, and each read follows its own commit. The control sends no read to the lagging shard.
"""

import itertools
import time

from cache_support import (
    IS_CONTROL,
    commit_operations,
    report_result,
    require,
    run_fault,
    wait_until,
)
from cluster import Cluster

STRIPE_PAGES = 64


def list_shard_pages(shard, count):
    def locate_shard(page):
        return ((page // STRIPE_PAGES * 0x9E3779B97F4A7C15 % 2**64) >> 32) * 2 >> 32

    return list(
        itertools.islice(
            (page for page in itertools.count(0, 4096) if locate_shard(page) == shard), count
        )
    )


with Cluster(
    "--replicas",
    0,
    "--shards",
    2,
    "--set",
    "roll_forward=false",
    "--log-stream-delay",
    "20ms..20ms",
) as cluster:
    primary, waiting_client = cluster.create().connect("primary"), cluster.connect("primary")
    run_fault(
        cluster, "lag", *[name for name in cluster.pages if cluster.nodes[name]["shard"] == 0]
    )
    lagging_pages = list_shard_pages(0, 40)
    commit_operations(
        primary, *[item for page in lagging_pages for item in ("WRITE", page, 0, "changed")]
    )
    if not IS_CONTROL:
        waiting_client.send_commands(
            [
                (
                    "PAGE.READ",
                    "TIMEOUT",
                    60_000,
                    *[item for page in lagging_pages for item in (page, 0, 8)],
                )
            ]
        )

        def is_waiting():
            return cluster.get_metrics("primary").get("cache_fetches_waiting") == 40

        time.sleep(0.5)
        require(wait_until(is_waiting, 5) is not None, "cache_fetches_waiting is not 40")
    replies = []
    for page in list_shard_pages(1, 100):
        lsn = commit_operations(primary, "WRITE", page, 0, "changed")
        replies.append(primary.call("PAGE.READ", "MIN", lsn, "TIMEOUT", 5000, page, 0, 8))
    refusals = [reply for reply in replies if isinstance(reply, str) and reply.kind == "OVERLOADED"]
    report_result(
        not refusals,
        "0 of 100 reads of the healthy shard are refused",
        f"{len(refusals)} {refusals[:1]}",
    )
