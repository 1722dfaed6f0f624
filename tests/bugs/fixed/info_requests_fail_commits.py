"""Read-only clients that pipeline costly commands and read no reply must not fail over 1% of commits.

2,000 connections send INFO, and then 200 send the largest read. The clients run on the last core, and the nodes on the
others. With --control, the same connections send only AUTH.
"""
# cores: 4

import os
import sys

import flood_support as flood
import service_port_support as port
import support
from cluster import PAGE_SIZE, Cluster, encode_command

LARGEST_READ = ["PAGE.READ", "MIN", 0, "FORMAT", "HEX", *[7, 0, PAGE_SIZE] * 4096]

*node_cores, client_core = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, node_cores)
with Cluster(*flood.CLUSTER_OPTIONS, "--no-tls") as nodes:
    flood.set_thread_count(nodes, "primary", 2)
    nodes.create()
    primary, results = nodes.connect("primary"), []
    greeting = encode_command(["AUTH", port.read_token(nodes, "read-only")])
    for requests, count in (
        (encode_command(["INFO"]) * 100, 2000),
        (encode_command(LARGEST_READ), 200),
    ):
        pipeline = requests * ("--control" not in sys.argv)
        arguments = (nodes.endpoints["primary"], greeting, [pipeline], count)
        with flood.run_senders(flood.fill_pipelines, [arguments], [client_core]):
            results.append(flood.measure_commits(primary, 10))
support.exit_with_result(all(map(flood.has_enough_successes, results)), f"{results=}")
