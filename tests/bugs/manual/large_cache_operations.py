#!/usr/bin/env python3
"""A warm restart, a resize in each direction and a clear of a full 48 GB cache, beside 30,000 commits/s.

Usage: large_cache_operations.py [--primary] [--ssd] [--control] [OPTIONS OF BENCH]
It needs 55 GB of memory, 20 cores, 5 GB of disk and 7 minutes.
The cache is a replica's, or with --primary the primary's. --ssd adds an SSD tier of 1 GiB.
With --control the restart is cold and no command is sent.
Exits 1 if a request fails that a running process could have answered, or the compute exceeds the manual's memory rule.
"""

import argparse
import json
import os
import re
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.request
from pathlib import Path

import tomllib

SCENARIO = """
[cluster]
replicas = 1
replica_cores = 4
shards = 2
page_count = 390_000_000
cache_size = "48GB"
fetch_delay = ["1ms", "5ms"]

[workload]
generator = "payments"
interface = "client"
commits_per_second = 30_000
queries_per_second = 40_000
connections = 512
load_threads = 3
warmup = "125s"
duration = "120s"
phase = [
    { until = "120s", commits_per_second = 2_000, queries_per_second = 4_000, uniform_queries_per_second = 11_000 },
    { from = "165s", until = "220s", commits_per_second = 2_000, queries_per_second = 4_000, uniform_queries_per_second = 11_000 },
]

[[fault]]
at = "135s"
action = "restart"
nodes = ["replica-0"]
cold = false
"""
RESTART_SECOND, LAST_GROWTH_SECOND, END_SECOND = 135, 228, 245
# The last resize grows the hash table too.
COMMANDS = {
    148: "CACHE.RESIZE 24GB",
    158: "CACHE.RESIZE 48GB",
    LAST_GROWTH_SECOND: "CACHE.RESIZE 48100MB",
    235: "CACHE.CLEAR",
}
LAST_GROWTH_BYTES = 100_000_000
PERIOD_NAMES = {125: "steady", RESTART_SECOND: "restart", 165: "refill", 222: "steady"} | COMMANDS


def print_occupancy(node: dict, second: int) -> None:
    text = urllib.request.urlopen(f"http://{node['admin_address']}/metrics").read().decode()
    print(f"{second} s:", *re.findall(r"^porthold_cache_(\w+_pages \d+)", text, re.MULTILINE))


def send_command(node: dict, command: str) -> None:
    host, port = node["address"].rsplit(":", 1)
    words = command.split()
    request = f"*{len(words)}\r\n" + "".join(f"${len(word)}\r\n{word}\r\n" for word in words)
    with socket.create_connection((host, int(port)), 120) as connection:
        send_time = time.time()
        connection.sendall(request.encode())
        replies[command] = connection.recv(1000).strip()
    print(f"{command}: {replies[command]!r} after {time.time() - send_time:.2f} s", flush=True)


def send_commands(directory: Path, start_time: float) -> None:
    nodes = tomllib.loads((directory / "cluster.toml").read_text())["node"]
    node = next(node for node in nodes if node["name"] == node_name)
    for second in [RESTART_SECOND - 2, *COMMANDS]:
        time.sleep(max(0, start_time + second - time.time()))
        print_occupancy(node, second)
        if second in COMMANDS and not options.control:
            send_command(node, COMMANDS[second])


def run_bench(directory: Path) -> dict:
    scenario_path, report_path = directory / "scenario.toml", directory / "report.json"
    scenario_path.write_text(SCENARIO.replace("replica-0", node_name))
    settings = ["replicas=0"] * options.primary + ["ssd_cache_size=1GiB"] * options.ssd
    settings += ["fault.0.cold=true"] * options.control
    arguments = [os.environ["PORTHOLD_BIN"], "bench", scenario_path, "--json", report_path]
    arguments += ["--dir", directory / "cluster", *(f"--set={setting}" for setting in settings)]
    bench = subprocess.Popen(arguments + bench_options, stderr=subprocess.PIPE, text=True)
    for line in bench.stderr:
        if match := re.search(r"the clock runs from Unix time ([\d.]+)", line):
            thread_arguments = (directory / "cluster", float(match[1]))
            threading.Thread(target=send_commands, args=thread_arguments, daemon=True).start()
        if not line.startswith(("running", "warming", "committing")):
            print(line, end="", flush=True)
    assert bench.wait() == 0, f"bench exited with status={bench.returncode}"
    return json.loads(report_path.read_text())


def check_period(name: str, rows: list[dict], limit_bytes: int) -> bool:
    query_failures = [row["failed"] for row in rows]
    commit_failures = [row["commits"]["failed"] for row in rows]
    memory = [row["usage"].get(node_name, {}).get("memory", 0) for row in rows]
    print(
        f"{name}: failed queries {sum(query_failures)}, commits {sum(commit_failures)}; "
        f"worst p99 of a second: queries {max(row['p99_ms'] for row in rows):.0f} ms, "
        f"commits {max(row['commits']['p99_ms'] for row in rows):.0f} ms, "
        f"generator's lateness {max(row['lateness_p99_ms'] for row in rows):.0f} ms; "
        f"memory peak {max(memory) >> 20}, last {memory[-1] >> 20} of {limit_bytes >> 20} MiB"
    )
    if any(query_failures + commit_failures):
        print(f"  by second: queries {query_failures}, commits {commit_failures}")
    # Requests of the second in which the process was killed may have had no process to answer them.
    first_index = 1 if name == "restart" else 0
    failure_count = sum(query_failures[first_index:] + commit_failures[first_index:])
    return failure_count == 0 and max(memory) <= limit_bytes


parser = argparse.ArgumentParser(allow_abbrev=False)
for flag in ["--primary", "--ssd", "--control"]:
    parser.add_argument(flag, action="store_true")
options, bench_options = parser.parse_known_args()
# With more cores bench pins the primary too, which then commits another 48 GB.
os.sched_setaffinity(0, sorted(os.sched_getaffinity(0))[:20])
replies: dict[str, bytes] = {}
node_name = "primary" if options.primary else "replica-0"
with tempfile.TemporaryDirectory() as temporary_directory:
    report = run_bench(Path(temporary_directory))
rule_bytes = report["growth"][node_name]["memory"]["limit"]
is_passed = options.control or list(replies.values()) == [b"+OK"] * len(COMMANDS)
starts = sorted(PERIOD_NAMES)
for start, end in zip(starts, [*starts[1:], END_SECOND]):
    period_rows = [row for row in report["timeline"] if start <= row["second"] < end]
    added_bytes = LAST_GROWTH_BYTES if start >= LAST_GROWTH_SECOND else 0
    is_passed &= check_period(PERIOD_NAMES[start], period_rows, rule_bytes + added_bytes)
sys.exit(int(not is_passed))
