"""Plots the queries of a `porthold bench --json` report for each second, and marks its faults.

usage: python3 plot_timeline.py REPORT.json OUTPUT.svg

It needs matplotlib. The README's picture is the plot of a `mass-restart` run.
"""

import argparse
import json
from pathlib import Path
from typing import Any

import matplotlib.pyplot as plt

ANSWERED_COLOR = "#4c8fc0"
FAILED_COLOR = "#d55e00"


def describe_fault(fault: dict[str, Any]) -> str:
    if fault["action"] == "lag" and fault["bytes"]:
        return f"Storage lags {fault['bytes'] / 2**30:g} GiB"
    if fault["action"] == "restart" and fault["nodes"] == ["replica-*"] and fault["cold"]:
        return "All replicas restart with empty caches"
    return " ".join([fault["action"], *fault["nodes"]])


def plot_report(report: dict[str, Any], output_path: Path) -> None:
    timeline = report["timeline"]
    midpoints_s = [row["second"] + 0.5 for row in timeline]
    answered_counts = [row["verified"] for row in timeline]
    failed_counts = [row["failed"] for row in timeline]
    p99_latencies_ms = [row["p99_ms"] for row in timeline]

    plt.rcParams["svg.fonttype"] = "none"
    plt.rcParams["axes.spines.top"] = False
    plt.rcParams["axes.spines.right"] = False
    figure, (rate_axis, latency_axis) = plt.subplots(
        2, figsize=(9, 3.6), sharex=True, layout="constrained"
    )

    rate_axis.bar(midpoints_s, answered_counts, color=ANSWERED_COLOR, label="Correct")
    rate_axis.bar(
        midpoints_s, failed_counts, bottom=answered_counts, color=FAILED_COLOR, label="Failed"
    )
    rate_axis.set_ylabel("Queries/s")
    rate_axis.yaxis.set_major_formatter("{x:,.0f}")
    rate_axis.legend(loc="upper left", bbox_to_anchor=(1, 1), frameon=False)

    latency_axis.semilogy(midpoints_s, p99_latencies_ms, color="#333333", marker=".")
    latency_axis.set(xlabel="Seconds", ylabel="p99 latency, ms", xlim=(0, len(timeline)))
    latency_axis.set_ylim(bottom=1)
    latency_axis.yaxis.set_major_formatter("{x:,.0f}")
    latency_axis.grid(axis="y", color="#dddddd")

    for fault in report["faults"]:
        for axis in (rate_axis, latency_axis):
            axis.axvline(fault["at_s"], color="black", linestyle="--", linewidth=1)
        rate_axis.text(
            fault["at_s"], 1.04, describe_fault(fault), transform=rate_axis.get_xaxis_transform()
        )
    figure.savefig(output_path)


def main() -> None:
    parser = argparse.ArgumentParser(description="Plots the timeline of a benchmark report.")
    parser.add_argument("report_path", type=Path)
    parser.add_argument("output_path", type=Path)
    arguments = parser.parse_args()
    plot_report(json.loads(arguments.report_path.read_text()), arguments.output_path)


if __name__ == "__main__":
    main()
