"""Runs `porthold bench`, and prints the figures of the replica's SSD tier.

Usage: ssd_checks.py PORTHOLD LABEL SCENARIO [ARGUMENT...]

The tier is in a temporary directory, so that it survives a cold start. After one it also prints each second.
"""

import json
import subprocess
import sys
import tempfile
from pathlib import Path


def describe_counters(counters: dict[str, float], seconds: float) -> str:
    words = []
    for name, total in counters.items():
        if name.startswith("ssd_") or 'source="ssd"' in name:
            label = name.removeprefix("ssd_").split('outcome="')[-1].split("_total")[0].strip('"}')
            if total > 0:
                words.append(f"{label.removesuffix('_pages')}={total / seconds:.0f}")
    return " ".join(words)


def print_report(label: str, report: dict) -> None:
    queries, cache = report["queries"], report["cache"]
    print(
        f"{label}: valid={int(report['valid'])} wrong={sum(report['violations'].values())}"
        f" fetch={cache['fetches_per_query']:.4f} ssd={cache['ssd_reads_per_query']:.3f}"
        f" MB/s={cache['ssd_written_bytes_per_second'] / 1e6:.1f}"
        f" p50={queries['p50_ms']:.2f} p99={queries['p99_ms']:.1f} failed={queries['failed']}"
        f" commit_p99={report['commits']['p99_ms']:.1f} cpu={report['cpu']['replica_us_per_query']:.1f}"
        f" rss={cache['max_rss_bytes'] >> 20} steal={report['machine']['steal_cores']:.1f}"
    )
    print("  a second:", describe_counters(report["counters"]["replica"], report["measured_s"]))
    start_times = [fault["at_s"] for fault in report["faults"] if fault["cold"]]
    for second in report["timeline"]:
        if start_times and second["second"] >= int(start_times[0]):
            counters = second["counters"].get("replica", {})
            fetches, reads = (
                counters.get(name, 0) / max(second["verified"], 1)
                for name in ("cache_fetches_total", "ssd_reads_total")
            )
            print(
                f"  {second['second']}: verified={second['verified']} p99={second['p99_ms']:.0f}"
                f" fetch={fetches:.3f} ssd={reads:.2f} slow={counters.get('ssd_slow_reads_total', 0):.0f}"
                f" MB={counters.get('ssd_written_bytes_total', 0) / 1e6:.0f}"
            )


def main() -> None:
    binary, label, *arguments = sys.argv[1:]
    with tempfile.TemporaryDirectory() as directory:
        report_path = Path(directory, "report.json")
        options = ["--json", str(report_path), "--dir", f"{directory}/cluster"]
        options += ["--set", f"ssd_cache_directory={directory}/ssd"]
        result = subprocess.run([binary, "bench", *arguments, *options], capture_output=True, check=False)
        if not report_path.exists():
            sys.exit(result.stderr.decode()[-500:])
        print_report(label, json.loads(report_path.read_text()))
        for path in Path(directory, "cluster").glob("**/*.log"):
            lines = [line for line in path.read_text().splitlines() if "SSD" in line]
            for line in lines[-3:]:
                print(" ", line[line.index("SSD") :][:150])


if __name__ == "__main__":
    main()
