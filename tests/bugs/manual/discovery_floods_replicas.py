"""Rust clients without a primary must send the replicas few commands, and still find the next at once.

Its limit on time needs free cores, above all with `--clients=1400`.
"""

import os
import subprocess
import sys
import time

from clients_support import get_driver
from cluster import Cluster
from overload_support import get_option

CLIENT_COUNT = get_option("clients", 100)
REPLICAS = ["replica-0", "replica-1", "replica-2"]
# About 2,800 commits wait for a primary at any time.
PHASE = "2800:7"
EXPECTED_COMMIT_COUNT = 2000


def count_commands(nodes: Cluster) -> float:
    return sum(nodes.get_metrics(name)["port_commands_total"] for name in REPLICAS)


def read_info_field(connection, name: str) -> float:
    lines = connection.call("INFO").decode().splitlines()
    return float(next(line.split(":")[1] for line in lines if line.startswith(f"{name}:")))


options = ["--replicas", len(REPLICAS), "--candidates", 0, "--shards", 1, "--cache-size", "64MiB"]
with Cluster(*options, has_network=True) as nodes:
    driver = get_option("driver", "") or get_driver("storm_driver")
    nodes.create()
    command = [driver, nodes.file, "library", str(CLIENT_COUNT), "100", PHASE]
    process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    assert process.stdout.readline() == "connected\n"
    print(file=process.stdin, flush=True)
    time.sleep(1)
    nodes.kill_node("primary")
    time.sleep(1.5)
    start, start_count = time.monotonic(), count_commands(nodes)
    time.sleep(2)
    command_rate = round((count_commands(nodes) - start_count) / (time.monotonic() - start))

    successor = nodes.connect(REPLICAS[0])
    promotion = [os.environ["PORTHOLD_BIN"], "promote", REPLICAS[0], "--cluster", nodes.file]
    start = time.monotonic()
    with subprocess.Popen(promotion, stdout=subprocess.DEVNULL):
        while read_info_field(successor, "port_acknowledged_commits_total") < EXPECTED_COMMIT_COUNT:
            time.sleep(0.002)
        notice_ms = round(1000 * (time.monotonic() - start))
    assert process.communicate()[0].endswith("wrong_count=0\n")
print(
    f"expected: under 10 commands a second from each client, and {EXPECTED_COMMIT_COUNT} commits "
    f"within 250 ms of a promotion; actual: {command_rate=} {notice_ms=}"
)
sys.exit(command_rate >= 10 * CLIENT_COUNT or notice_ms > 250)
