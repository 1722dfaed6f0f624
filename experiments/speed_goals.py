"""Runs the scenarios of the speed goals with one build, and prints a line for each.

Usage: speed_goals.py PORTHOLD CASE[,KEY=VALUE...]...

The scenario files are always this checkout's, so two builds get the same load and, on 32 cores, the same cores.
`failed` and `commits_failed` include the warm-up. `intervals` has the query p99 from each fault or change of rate.
With REPORT_DIRECTORY set, each case's full report is kept there, as CASE.json.
"""

import json
import os
import subprocess
import sys
import tempfile
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
BUILT_IN = ROOT / "crates/porthold-harness/scenarios"
EXAMPLES = ROOT / "examples/scenarios"
# Eight load threads leave the replicas 10 of 32 cores.
CASES = {
    "restart-resp": (BUILT_IN / "mass-restart.toml", []),
    "restart-client": (BUILT_IN / "mass-restart.toml", ["interface=client"]),
    "restart-10-cores": (BUILT_IN / "mass-restart.toml", ["load_threads=8"]),
    "steps": (EXAMPLES / "scattered-steps.toml", []),
    "reports": (EXAMPLES / "scattered-reports.toml", []),
    "replacement": (EXAMPLES / "replacement.toml", []),
    "long-lag": (EXAMPLES / "long-lag.toml", []),
    "client": (BUILT_IN / "payments.toml", ["interface=client", "queries_per_second=250000"]),
    "client-lag": (BUILT_IN / "payments-lag.toml", ["interface=client", "queries_per_second=225000"]),
    "shared-memory": (BUILT_IN / "payments-shared-memory.toml", ["queries_per_second=450000"]),
    "shared-memory-lag": (
        BUILT_IN / "payments-lag.toml",
        ["interface=shared-memory", "reader_processes=4", "queries_per_second=405000"],
    ),
}
TRACE_COMMANDS = {
    "steps": ["workload_trace.sh", "scattered-steps"],
    "reports": ["workload_trace.sh", "scattered-reports"],
    "replacement": ["replacement_trace.sh"],
}


def format_report(report: dict[str, Any]) -> str:
    commits = report["commits"]
    fields = {
        "p99": round(report["queries"]["p99_ms"], 1),
        "failed": report["queries"]["failed"],
        "commit_p99": round(commits["p99_ms"], 1),
        "commits_failed": sum(second["commits"]["failed"] for second in report["timeline"]),
        "us": round(report["cpu"]["replica_us_per_query"], 1),
        "fetches": round(report["cache"]["fetches_per_query"], 2),
        "violations": sum(report["violations"].values()),
        "valid": int(report["valid"]),
        "stolen": round(report["machine"]["steal_cores"], 1),
    }
    if len(report["intervals"]) > 1:
        fields["intervals"] = ",".join(
            f"{interval['from_s']:.0f}s:{interval['queries']['p99_ms']:.0f}" for interval in report["intervals"][-4:]
        )
    lags = [second["page_lag_bytes"] or 0 for second in report["timeline"]]
    if max(lags) >= 1 << 30:
        fields["last_lag_mib"] = lags[-1] >> 20
    return " ".join(f"{key}={value}" for key, value in fields.items())


def run_case(porthold: str, case: str) -> str:
    name, *overrides = case.split(",")
    scenario, settings = CASES[name]
    if name in TRACE_COMMANDS and not scenario.with_suffix(".csv").exists():
        subprocess.run(["sh", *TRACE_COMMANDS[name]], cwd=EXAMPLES, check=True)
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(os.environ.get("REPORT_DIRECTORY", directory)) / f"{case}.json"
        command = [porthold, "bench", str(scenario), "--json", str(report_path)]
        command += [f"--set={setting}" for setting in settings + overrides]
        # The load threads of 0.5.0 stall on backtraces.
        result = subprocess.run(command, env=os.environ | {"RUST_BACKTRACE": "0"}, capture_output=True, text=True)
        if result.returncode > 1:
            return f"exit={result.returncode} {result.stderr[-200:]!r}"
        return format_report(json.loads(report_path.read_text()))


def main() -> None:
    porthold, *cases = sys.argv[1:]
    for case in cases:
        print(case.split(",")[0], run_case(porthold, case), flush=True)


if __name__ == "__main__":
    main()
