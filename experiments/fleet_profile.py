"""Runs `porthold bench`, and prints one line on where the replicas' time went.

Usage: fleet_profile.py PORTHOLD LABEL SCENARIO [ARGUMENT...]

Besides the report's figures it has the worker threads' time on a CPU, their wait for one and their context
switches, from /proc, over four seconds that start PROFILE_AT (default 16) seconds after the launch.
With PROFILE_OUTPUT it also records those seconds with `perf` into that file.
With PROFILE_SECONDS, a list such as 0,1,15, it adds a line for each of those seconds of the scenario: the
latencies, the failures by kind, and the replicas' counters in hundreds under the labels of TIMELINE_COUNTERS.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SAMPLE_SECONDS = 4
TIMELINE_COUNTERS = {
    "f": "cache_fetches_total",
    "log": "cache_log_reads_total",
    "w": "cache_waits_total",
    "ref": "cache_refusals_total",
    "shed": "port_shed_commands_total",
    "p": "peer_reads_total",
    "pm": "peer_served_misses_total",
    "pr": "peer_served_refusals_total",
    "pt": 'cache_copy_reads_total{source="peer",outcome="timeout"}',
    "old": 'cache_copy_reads_total{source="peer",outcome="old"}',
    "sil": "peer_silent_bypasses_total",
    "bad": "peer_failing_bypasses_total",
    "bk": "peer_backlogged_bypasses_total",
    "far": "peer_distant_bypasses_total",
    "pf": "cache_prefetch_loads_total",
    "pw": "cache_prewarm_loads_total",
    "ra": "cache_readahead_loads_total",
}


def list_descendants(process_id: int) -> list[int]:
    children = []
    for path in Path(f"/proc/{process_id}/task").glob("*/children"):
        children += [int(word) for word in path.read_text().split()]
    return children + [it for child in children for it in list_descendants(child)]


def list_replica_threads(process_id: int) -> list[Path]:
    threads: list[Path] = []
    for descendant in list_descendants(process_id):
        threads += Path(f"/proc/{descendant}/task").iterdir()
    return [it for it in threads if (it / "comm").read_text().startswith("replica-")]


def sum_schedstats(threads: list[Path]) -> list[int]:
    rows = [map(int, (it / "schedstat").read_text().split()) for it in threads]
    return [sum(column) for column in zip(*rows)]


def sample_threads(process_id: int) -> str:
    threads = list_replica_threads(process_id)
    first, started_at = sum_schedstats(threads), time.monotonic()
    if output_path := os.environ.get("PROFILE_OUTPUT"):
        thread_ids = ",".join(it.name for it in threads[:4])
        options = ["-q", "-F", "2999", "-g", "-t", thread_ids, "-o", output_path]
        subprocess.run(["perf", "record", *options, "sleep", str(SAMPLE_SECONDS)], check=False)
    else:
        time.sleep(SAMPLE_SECONDS)
    seconds = time.monotonic() - started_at
    run, wait, switches = [(b - a) / seconds for a, b in zip(first, sum_schedstats(threads))]
    return f"threads={len(threads)} run={run / 1e9:.1f} wait={wait / 1e9:.1f} ksw={switches / 1e3:.0f}"


def describe_report(report: dict) -> str:
    queries, cache, counters = report["queries"], report["cache"], report["counters"]["replica"]
    abandoned = counters.get('cache_copy_reads_total{source="peer",outcome="timeout"}', 0)
    text = (
        f"valid={int(report['valid'])} p50={queries['p50_ms']:.1f} p99={queries['p99_ms']:.1f}"
        f" failed={queries['failed']} fetch={cache['fetches_per_query']:.3f}"
        f" peer={cache['peer_reads_per_query']:.2f} aband={abandoned / max(queries['verified'], 1):.3f}"
        f" cpu={report['cpu']['replica_us_per_query']:.0f}/{report['cpu']['client_us_per_query']:.0f}"
        f" late={report['generator']['lateness']['p99_ms']:.1f} steal={report['machine']['steal_cores']:.1f}"
    )
    if delay := report["peer_delay"]:
        text += f" delay={delay['p1_ms']:.2f},{delay['p50_ms']:.2f},{delay['p99_ms']:.1f}"
    if refill := report["refill"]:
        text += f" refill={refill['fetches_per_page']:.2f} ok_from={refill['no_failures_from_s']}"
    if any(failed_counts := [it["failed"] for it in report["timeline"]]):
        text += " failed_at=" + ",".join(f"{index}:{count}" for index, count in enumerate(failed_counts) if count)
    if len(report["intervals"]) > 1:
        text += " p99s=" + ",".join(f"{it['queries']['p99_ms']:.0f}" for it in report["intervals"])
    return text


def describe_second(second: dict) -> str:
    counters = second["counters"].get("replica", {})
    words = [f"{second['second']}:{second['p50_ms']:.0f}/{second['p99_ms']:.0f}"]
    words += [f"{kind[:4]}{it['count']}" for kind, it in second["failures"].items()]
    words.append(f"age{second['snapshot_age_p99_ms']:.0f} late{second['lateness_p99_ms']:.0f}")
    words.append(f"cpu{counters.get('cpu_seconds_total', 0):.0f}")
    for label, name in TIMELINE_COUNTERS.items():
        if hundreds := int(counters.get(name, 0) / 100):
            words.append(f"{label}{hundreds}")
    return " ".join(words)


def main() -> None:
    binary, label, *arguments = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(os.environ.get("PROFILE_REPORT", f"{directory}/report.json"))
        command = [binary, "bench", *arguments, "--json", str(report_path)]
        with subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL) as process:
            time.sleep(float(os.environ.get("PROFILE_AT", "16")))
            try:
                threads = sample_threads(process.pid)
            except OSError as error:
                threads = f"(no sample: {error.strerror})"
        report = json.loads(report_path.read_text())
        print(f"{label}: rc={process.returncode} {describe_report(report)} {threads}")
        indexes = os.environ.get("PROFILE_SECONDS", "").split(",")
        for second in report["timeline"]:
            if str(second["second"]) in indexes:
                print(describe_second(second))


if __name__ == "__main__":
    main()
