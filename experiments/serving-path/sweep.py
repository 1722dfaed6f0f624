"""Runs the main job at several rates in one run, and prints a line for each rate.

Usage: sweep.py PORTHOLD INTERFACE SECONDS RATE[,RATE...] [BENCH_ARGUMENT...]

Each rate, in thousands of queries a second, lasts SECONDS. The first second of each is not counted. With `knobs.diff`
applied, the variants in the environment's `K` rotate every 3 s, and each gets a line of its own. With `LAG`
in the environment, the page service is 2 GiB behind.

A line has the offered and the served rate, the median p50, and the median and worst p99 of a second in ms. The
replica's CPU time, fetches (f) and sent packets (pk) for each query follow, and then the stolen cores (st).
"""

import json
import os
import statistics
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from typing import Any

WARMUP_S = 12
VARIANT_PERIOD_S = 3
SCENARIO = """
[cluster]
replicas = 1
replica_cores = 4
shards = 2
page_count = 390_000_000
cache_size = "4GiB"
fetch_delay = ["1ms", "5ms"]
[workload]
generator = "payments"
interface = "{interface}"
commits_per_second = 30_000
queries_per_second = {rate}
connections = 512
warmup = "{warmup_s}s"
duration = "{duration_s}s"
"""
LAG_FAULT = '[[fault]]\nat = "3s"\naction = "lag"\nbytes = "2GiB"\n'


def create_scenario(interface: str, step_s: int, rates: list[int]) -> str:
    text = SCENARIO.format(interface=interface, rate=rates[-1], warmup_s=WARMUP_S, duration_s=step_s * len(rates))
    phases = [(3, rates[0] // 4), (WARMUP_S, rates[0] * 3 // 4)]
    phases += [(WARMUP_S + step_s * (index + 1), rate) for index, rate in enumerate(rates[:-1])]
    for until_s, rate in reversed(phases):
        text += f'[[workload.phase]]\nuntil = "{until_s}s"\nqueries_per_second = {rate}\n'
    return text + (LAG_FAULT if "LAG" in os.environ else "")


def describe_seconds(seconds: list[Any]) -> str:
    def sum_counter(role: str, name: str) -> float:
        return sum(second["counters"].get(role, {}).get(name, 0) for second in seconds)

    query_count = max(1, sum(second["verified"] for second in seconds))
    p99_values = [second["p99_ms"] for second in seconds]
    return (
        f"{query_count / len(seconds) / 1000:.0f}k"
        f" p50 {statistics.median(second['p50_ms'] for second in seconds):.2f}"
        f" p99 {statistics.median(p99_values):.1f}/{max(p99_values):.0f}"
        f" {1e6 * sum_counter('replica', 'cpu_seconds_total') / query_count:.1f}us"
        f" f{sum_counter('replica', 'cache_fetches_total') / query_count:.2f}"
        f" pk{sum_counter('replica', 'network_packets_sent_total') / query_count:.2f}"
        f" st{sum_counter('replica', 'machine_steal_seconds_total') / len(seconds):.1f}"
    )


def main() -> None:
    binary, interface, step_text, rate_list, *arguments = sys.argv[1:]
    step_s = int(step_text)
    rates = [1000 * int(rate) for rate in rate_list.split(",")]
    with tempfile.TemporaryDirectory() as directory:
        scenario_path = Path(directory, "sweep.toml")
        scenario_path.write_text(create_scenario(interface, step_s, rates))
        report_path = Path(directory, "report.json")
        command = [binary, "bench", str(scenario_path), "--json", str(report_path), *arguments]
        subprocess.run(command, capture_output=True, check=True)
        report = json.loads(report_path.read_text())

    variants = os.environ.get("K", "").split(" ")
    groups = defaultdict(list)
    for second in report["timeline"][WARMUP_S : WARMUP_S + step_s * len(rates)]:
        rate_index, offset_s = divmod(second["second"] - WARMUP_S, step_s)
        period, period_offset_s = divmod(second["unix_time_s"], VARIANT_PERIOD_S)
        if offset_s > 0 and (len(variants) == 1 or period_offset_s <= VARIANT_PERIOD_S - 1):
            groups[rate_index, int(period) % len(variants)].append(second)
    print(
        f"{interface} {' '.join(arguments)}: {report['generator']['thread_count']} threads,"
        f" page {report['cpu']['page_us_per_fetch']:.1f}us, commit p99 {report['commits']['p99_ms']:.1f},"
        f" {sum(report['violations'].values())} violations"
    )
    for (rate_index, variant_index), seconds in sorted(groups.items()):
        print(rates[rate_index] // 1000, variants[variant_index], describe_seconds(seconds))


if __name__ == "__main__":
    main()
