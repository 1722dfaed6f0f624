"""Writes a scenario of repeated mass restarts, or summarizes its report.

Usage: repeated_restarts.py write COUNT > SCENARIO, or repeated_restarts.py summarize REPORT

One restart's failures vary by a quarter, and the lag's filler takes most of a run, so COUNT restarts share it.
"""

import json
import sys
from pathlib import Path

SCENARIO_PATH = Path(__file__).parent.parent / "crates/porthold-harness/scenarios/mass-restart.toml"
FIRST_RESTART_SECONDS = 11
PERIOD_SECONDS = 6


def write_scenario(restart_count: int) -> None:
    text = SCENARIO_PATH.read_text().split('[[fault]]\nat = "15s"')[0]
    duration_seconds = FIRST_RESTART_SECONDS + PERIOD_SECONDS * restart_count - 10
    print(text.replace('duration = "20s"', f'duration = "{duration_seconds}s"'))
    for index in range(restart_count):
        print(f'[[fault]]\nat = "{FIRST_RESTART_SECONDS + PERIOD_SECONDS * index}s"')
        print('action = "restart"\nnodes = ["replica-*"]\ncold = true')


def summarize_report(report_path: str) -> None:
    timeline = json.loads(Path(report_path).read_text())["timeline"]
    for start in range(FIRST_RESTART_SECONDS, len(timeline) - PERIOD_SECONDS + 1, PERIOD_SECONDS):
        seconds = timeline[start : start + PERIOD_SECONDS]
        failed_counts = [it["failed"] for it in seconds[:-1]]
        counters = [it["counters"].get("replica", {}) for it in seconds]
        fetch_count = sum(it.get("cache_fetches_total", 0) for it in counters)
        print(
            f"{start}: failed={sum(failed_counts)} ({' '.join(map(str, failed_counts))})"
            f" fetches={fetch_count / 1000:.0f}k p99={seconds[-2]['p99_ms']:.0f}"
        )


if __name__ == "__main__":
    if sys.argv[1] == "write":
        write_scenario(int(sys.argv[2]))
    else:
        summarize_report(sys.argv[2])
