"""After a partition has ended, a replica stays subscribed to a follower with a slow link.

The follower sends 50 kB/s, and the two other log nodes are fast and reachable again.

--control: there is no partition.
"""

import os
import sys
import time

from cluster import Cluster, wait_until
from log_support import create_page_commit, split_log_nodes

IS_CONTROL = "--control" in sys.argv
os.environ["STRESS_DIRECTORY"] = "/dev/shm"
OPTIONS = ["--no-tls", "--replicas", 1, "--shards", 1, "--cache-size", "64MiB"]


def get_source(nodes):
    lines = [line for line in nodes.search_logs("subscribed") if line.startswith("replica-0")]
    return lines[-1].split('"')[1]


with Cluster(*OPTIONS, has_network=True) as nodes:
    connection = nodes.create().connect("primary", 60)
    time.sleep(2)
    leader, *followers = split_log_nodes(nodes)
    slow_follower = next(name for name in followers if name != get_source(nodes))
    nodes.network.set_egress_rate(slow_follower, 400)
    links = [(name, "replica-0") for name in nodes.logs if name != slow_follower and not IS_CONTROL]
    nodes.network.cut_links(links)
    for _ in range(100):
        lsn = connection.call(*create_page_commit(0, 5))
        assert isinstance(lsn, int), f"reply={lsn}"
    cut_seconds = wait_until(lambda: IS_CONTROL or get_source(nodes) == slow_follower, 20)
    assert cut_seconds is not None, f"source={get_source(nodes)}"
    nodes.network.restore_links(links)
    restored_at = time.monotonic()
    reply = nodes.connect("replica-0", 100).call("PAGE.READ", "TIMEOUT", 20000, 0, 0, 0)
    elapsed = time.monotonic() - restored_at
print(f"expected: a read soon after the repair; actual: after {elapsed:.1f} s, {cut_seconds=:.1f} {reply=}")
sys.exit(not isinstance(reply, list))
