"""Clients without the read-write token must not take a full primary past its memory rule, sockets included.

The primary has a full cache and 4 million commit ids, and has made one commit of 57 MB. Read-only clients, and 6,000
with no token, pipeline valid commands, read no reply and reconnect. With --control, only 50 of each connect.
"""
# cores: 4

import os
import sys
import time

import flood_support as flood
import service_port_support as port
import support
from cluster import PAGE_SIZE, Cluster, encode_command

HELLO, READ = ["HELLO", 3], ["PAGE.READ", "MIN", 0, 7, 0, PAGE_SIZE]
HEX_READ = ["PAGE.READ", "MIN", 0, "FORMAT", "HEX", *[7, 0, PAGE_SIZE] * 500]
PHASES = [
    ([HELLO], 2000),
    ([READ], 2000),
    ([["SNAPSHOT.PIN", 1, 1000]], 3000),
    ([READ], 2000),
    ([HEX_READ, HELLO], 2000),
    ([READ], 1000),
]


def describe_load(greeting, commands, connection_count):
    requests = [
        encode_command([*tag, *command]) for tag in ([], ["TAG", 1]) for command in commands
    ]
    pipelines = [request * (32768 // len(request) + 1) for request in requests]
    connection_count = 50 if "--control" in sys.argv else connection_count
    return nodes.endpoints["primary"], greeting, pipelines, connection_count


with Cluster(*flood.CLUSTER_OPTIONS, "--no-tls") as nodes:
    flood.set_thread_count(nodes, "primary", 4)
    nodes.create()
    support.commit_filler(nodes, "primary", 4_200_000, since=False)
    support.write_random_pages(nodes, 14000)
    writes = [word for page in range(7000) for word in ("WRITE", page, 0, os.urandom(PAGE_SIZE))]
    nodes.connect("primary", 60).check_call("TXN.COMMIT", "large", "TIMEOUT", 60000, *writes)
    time.sleep(2)
    print("idle", flood.measure_memory(nodes, "primary"))
    greeting, peaks = encode_command(["AUTH", port.read_token(nodes, "read-only")]), []
    anonymous_load = describe_load(b"", [["ECHO", b"x" * 15000]], 6000)
    for commands, count in PHASES:
        loads = [describe_load(greeting, commands, count), anonymous_load]
        with flood.run_senders(flood.fill_pipelines, loads):
            peaks.append(flood.measure_peak_memory(nodes, "primary", 7))
        print(commands[0][0], peaks[-1])
    status = nodes.processes["primary"].poll()
peak_bytes, rule_bytes = max(map(sum, peaks)), flood.compute_memory_rule("primary", True)
support.exit_with_result(
    status is None and peak_bytes < rule_bytes, f"{status=} {peak_bytes=} {rule_bytes=}"
)
