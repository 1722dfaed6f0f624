"""Read-only clients that pipeline LogEnd requests and read no reply must not fail over 1% of commits.

Each log node has one worker, as on a host with one CPU, and 500 such connections. The clients run on the last core, and
the nodes on the others. With --control, the same connections only authenticate.
"""
# cores: 4

import os
import sys

import flood_support as flood
import service_port_support as port
import support
from cluster import Cluster

LOG_END_SERVICE_ID = 5

*node_cores, client_core = sorted(os.sched_getaffinity(0))
os.sched_setaffinity(0, node_cores)
with Cluster(*flood.CLUSTER_OPTIONS, "--no-tls") as nodes:
    flood.set_thread_count(nodes, "log", 1)
    nodes.create()
    hello = port.encode_framed_hello(nodes, LOG_END_SERVICE_ID, port.read_token(nodes, "read-only"))
    greeting = port.read_versions(nodes, "log-0") + hello
    pipeline = port.encode_frame(b"\1") * (0 if "--control" in sys.argv else 4000)
    arguments = [(nodes.endpoints[name], greeting, [pipeline], 500) for name in nodes.logs]
    with flood.run_senders(flood.fill_pipelines, arguments, [client_core]):
        outcomes = flood.measure_commits(nodes.connect("primary"), 10)
support.exit_with_result(flood.has_enough_successes(outcomes), f"{outcomes=}")
