"""With 1 MB/s on each log node's link, commits outrun the subscriptions, and `MIN` fails on a replica.

The subscribers reach only one follower, which can feed each 125 kB/s. The leader can replicate 500 kB/s.
With --control, the links have 100 MB/s.
"""

import os
import sys

from cluster import Cluster, ReplyError, wait_until
from log_support import create_page_commit
from support import call_with_retry, read_number

KILOBITS_PER_SECOND = 800_000 if "--control" in sys.argv else 8000


def restrict_subscribers(nodes, source_name):
    """Cuts the links from the replicas and page nodes to every log node but `source_name`."""
    names = [name for name in nodes.computes + nodes.pages if name != "primary"]
    nodes.network.restore_links(list(nodes.network.cut_counts.elements()))
    other_logs = set(nodes.logs) - {source_name}
    nodes.network.cut_links([(name, log) for name in names for log in other_logs])
    for name in nodes.computes:
        assert (reply := read_number(nodes, name, 0, "LATEST")) == 0, f"{name=} {reply=}"


def is_stale(connection):
    reply = connection.call("PAGE.READ", "MIN", 0, "TIMEOUT", 1000, 0, 0, 8)
    if is_error := isinstance(reply, ReplyError):
        print(f"{reply=}")
    return is_error


os.environ["STRESS_DIRECTORY"] = "/dev/shm"
with Cluster("--replicas", 6, "--shards", 1, "--cache-size", "8MiB", has_network=True) as nodes:
    nodes.create()
    readers = [nodes.connect(name, 60) for name in nodes.computes if name != "primary"]
    for name in nodes.logs:
        nodes.network.set_egress_rate(name, KILOBITS_PER_SECOND)
    source_name = None

    def commit_and_check_replicas():
        global source_name
        # Subscribers on the leader's link would slow the commits.
        if source_name is None or nodes.get_metrics(source_name).get("log_is_leader"):
            source_name = min(set(nodes.logs) - {source_name, nodes.find_log_leader()})
            restrict_subscribers(nodes, source_name)
        reply = call_with_retry(nodes, "primary", *create_page_commit(1, 64))
        assert isinstance(reply, int), f"{reply=}"
        return any(map(is_stale, readers))

    elapsed_s = wait_until(commit_and_check_replicas, 60, 0.1)
has_stale_replica = elapsed_s is not None
print(f"expected: every replica serves MIN; actual: {has_stale_replica=} {elapsed_s=}")
sys.exit(has_stale_replica)
