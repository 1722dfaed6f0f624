"""Runs `porthold bench`, and prints one line on where the replicas' time went.

Usage: fleet_profile.py PORTHOLD LABEL SCENARIO [ARGUMENT...]

Besides the report's figures it has the worker threads' time on a CPU, their wait for one and their context
switches, from /proc, over four seconds that start PROFILE_AT (default 16) seconds after the launch.
With PROFILE_OUTPUT it also records those seconds with `perf` into that file.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SAMPLE_SECONDS = 4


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
    if len(report["intervals"]) > 1:
        text += " p99s=" + ",".join(f"{it['queries']['p99_ms']:.0f}" for it in report["intervals"])
    return text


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


if __name__ == "__main__":
    main()
