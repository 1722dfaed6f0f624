"""A compute that has connected to another shard's node answers valid reads with ERR, even after SIGHUP.

Two page nodes are moved, one at a time, and the second takes the address that the first has freed. The other nodes get
SIGHUP after the moves. With --control they get it before each start.
"""

import signal
import sys
import time

from cluster import Cluster
from upgrade_support import require


def reload_addresses(cluster):
    for name in cluster.nodes:
        cluster.signal_node(name, signal.SIGHUP)
    time.sleep(0.3)


def move_node(cluster, name, port):
    cluster.kill_node(name, signal.SIGTERM)
    text = (
        open(cluster.file)
        .read()
        .replace(f'"{cluster.nodes[name]["address"]}"', f'"127.0.0.1:{port}"')
    )
    with open(cluster.file, "w") as file:
        file.write(text)
    if "--control" in sys.argv:
        reload_addresses(cluster)
    cluster.start_node(name)
    require(cluster.wait_ready(30) is not None, f"{name} is not ready")


with Cluster("--replicas", 0, "--shards", 2) as cluster:
    cluster.create()
    first, second = (
        next(name for name in cluster.pages if cluster.nodes[name]["shard"] == shard)
        for shard in (1, 0)
    )
    move_node(cluster, first, max(cluster.ports.values()) + 2)
    move_node(cluster, second, cluster.ports[first])
    connection = cluster.connect("primary")

    def read_pages(first_page):
        return [
            connection.call("PAGE.READ", "TIMEOUT", 5000, first_page + 100_000 * index, 0, 8)
            for index in range(1000)
        ]

    time.sleep(2)
    read_pages(0)
    reload_addresses(cluster)
    time.sleep(8)
    errors = [reply for reply in read_pages(50_000) if not isinstance(reply, list)]
    print(
        f"expected 0 errors in 1000 reads 8 s after SIGHUP, actual: {len(errors)} errors {errors[:1]}, unready={cluster.list_unready()}"
    )
    sys.exit(1 if errors else 0)
