"""Slow embedded replicas must not keep an embedded primary from starting to commit.

All have the read-write token. 36 replicas share a link of 20 Mbit/s, and two commits have
48 MiB each. The primary then stops, and a process on a fast link opens as the primary. With --control, no link is slow.
"""

# cores: 4

import subprocess
import sys
import time

import support
from cluster import Cluster
from embedded_support import commit_pages, create_table, start_readers

with Cluster(
    "--replicas", 1, "--shards", 1, "--secure", "--cache-size", "256MiB", has_network=True
) as nodes:
    # The slow readers take the network namespace of replica-0, which never starts.
    slow_prefix, slow_link = (
        nodes.prefixes["replica-0"],
        f"veth{list(nodes.nodes).index('replica-0')}",
    )
    del nodes.nodes["replica-0"]
    nodes.create()
    create_table(nodes)
    readers = start_readers(nodes.file, 36, prefix=slow_prefix)
    if "--control" not in sys.argv:
        subprocess.run(
            f"tc qdisc add dev {slow_link} root tbf rate 20mbit burst 64kb latency 50ms".split(),
            check=True,
        )
    for _ in range(2):
        commit_pages(nodes.connect("primary", 60), 6144)
    time.sleep(2)
    nodes.kill_node("primary", 15)
    start, failure_count = time.monotonic(), 0
    while time.monotonic() - start < 25:
        writer = support.start_sqlite_process(
            f"file:bank?vfs=porthold&cluster={nodes.file}&role=primary&compute_cache_size=64MiB"
        )
        result = support.execute_in_process(writer, "UPDATE counter SET value = value + 1")
        writer.kill()
        if result == "[]":
            break
        failure_count += 1
    outage_seconds = round(time.monotonic() - start, 1)
    for reader in readers:
        reader.kill()
support.exit_with_result(failure_count == 0, f"{failure_count=} {outage_seconds=} {result=}")
