"""Embedded replicas on a slow link must not fail the queries of embedded replicas on fast links.

All have the read-only token. Nine share a link of 50 Mbit/s, and two commits have 24 MiB each.
A reply that kept the log node's turn for large replies would leave the others only heartbeats.
With --control, no link is slow.
"""

# cores: 4

import subprocess
import sys
import time

import support
from cluster import Cluster
from embedded_support import (
    commit_pages,
    count_evictions,
    create_read_only_file,
    create_table,
    send_line,
    start_readers,
    stop_readers,
)

with Cluster(
    "--replicas", 1, "--shards", 1, "--secure", "--cache-size", "64MiB", has_network=True
) as nodes:
    # The slow reader takes the network namespace of replica-0, which never starts.
    slow_prefix, slow_link = (
        nodes.prefixes["replica-0"],
        f"veth{list(nodes.nodes).index('replica-0')}",
    )
    del nodes.nodes["replica-0"]
    nodes.create()
    create_table(nodes)
    cluster_file = create_read_only_file(nodes)
    slow_readers = start_readers(cluster_file, 9, prefix=slow_prefix)
    readers = start_readers(cluster_file, 9, "&consistency=latest")
    if "--control" not in sys.argv:
        subprocess.run(
            f"tc qdisc add dev {slow_link} root tbf rate 50mbit burst 64kb latency 50ms".split(),
            check=True,
        )
    send_line(readers + slow_readers)
    time.sleep(1)
    for _ in range(2):
        commit_pages(nodes.connect("primary", 60), 3072)
        time.sleep(1)
    print({name: nodes.get_metrics(name).get("port_client_memory_bytes") for name in nodes.logs})
    time.sleep(25)
    success_count, errors, max_seconds = stop_readers(readers)
    evictions = count_evictions(nodes)
    for reader in readers + slow_readers:
        reader.kill()
support.exit_with_result(
    not errors,
    f"fast readers: {success_count=} error_count={len(errors)} {max_seconds=} {errors[:1]} {evictions=}",
)
