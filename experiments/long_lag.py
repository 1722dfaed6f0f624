"""Runs `porthold bench` on examples/scenarios/long-lag.toml, and prints a few lines on the restart and the catch-up.

Usage: long_lag.py PORTHOLD [ARGUMENT...]

Each interval has the query and commit p99 in ms, and the failed queries and commits. The lag is in MiB.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

SCENARIO_PATH = Path(__file__).parent.parent / "examples/scenarios/long-lag.toml"
RESTART_SECONDS = range(15, 23)
MAX_CAUGHT_UP_BYTES = 16 << 20


def describe_timeline(timeline: list[dict]) -> list[str]:
    lags = [second["page_lag_bytes"] or 0 for second in timeline]
    last_lagging_second = max(index for index, lag in enumerate(lags) if lag > MAX_CAUGHT_UP_BYTES)
    restart_p99s = [f"{timeline[index]['p99_ms']:.0f}" for index in RESTART_SECONDS]
    worst_p99 = max(second["p99_ms"] for second in timeline[20:])
    page_counters = [second["counters"].get("page", {}) for second in timeline]
    written_bytes = sum(counters.get("disk_written_bytes_total", 0) for counters in page_counters)
    lines = [
        f"query p99 from second 15: {' '.join(restart_p99s)}; worst from second 20: {worst_p99:.0f}",
        f"lag every 10 s: {' '.join(str(lag >> 20) for lag in lags[::10])}",
        f"last lagging second: {last_lagging_second} of {len(lags)}; page nodes wrote {written_bytes / 1e9:.1f} GB",
    ]
    for role in ["log", "page"]:
        usages = [[it for name, it in second["usage"].items() if name.startswith(role)] for second in timeline]
        memory_bytes = max(usage["memory"] for nodes in usages for usage in nodes)
        disk_bytes = max(sum(usage["disk"] for usage in nodes) for nodes in usages)
        cores = [second["counters"].get(role, {}).get("cpu_seconds_total", 0) for second in timeline]
        lines.append(
            f"{role}: peak {memory_bytes >> 20} MiB a node, {disk_bytes / 1e9:.0f} GB of disk in all, "
            f"cores every 10 s: {' '.join(f'{count:.1f}' for count in cores[5::10])}"
        )
    return lines


def main() -> None:
    binary, *arguments = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "report.json")
        command = [binary, "bench", str(SCENARIO_PATH), *arguments, "--json", str(report_path)]
        output = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)
        if not report_path.exists():
            sys.exit(output.stdout[-1500:])
        report = json.loads(report_path.read_text())
    for line in output.stdout.splitlines():
        if line.startswith(("machine", "violations", "result", "first error")) or "(took" in line:
            print(line)
    for interval in report["intervals"]:
        queries, commits = interval["queries"], interval["commits"]
        print(
            f"from {interval['from_s']:.0f} s: p99 {queries['p99_ms']:.1f}, {commits['p99_ms']:.1f}; "
            f"failed {queries['failed']}, {commits['failed']}"
        )
    print("\n".join(describe_timeline(report["timeline"])))


if __name__ == "__main__":
    main()
