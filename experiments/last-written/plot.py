"""Plots the experiment's CSV: `python3 plot.py results.csv output.svg`. Needs matplotlib."""

import csv
import sys

import matplotlib.pyplot as plt

# A logarithmic axis has no zero.
MINIMUM_PERCENT = 0.001


def plot_results(csv_path: str, output_path: str) -> None:
    with open(csv_path, newline="", encoding="utf-8") as file:
        rows = list(csv.DictReader(file))
    plt.rcParams["svg.fonttype"] = "none"
    figure, axes = plt.subplots(1, 2, figsize=(10, 4.2), sharey=True, layout="constrained")
    for axis, workload in zip(axes, ["payments", "uniform"]):
        for structure in dict.fromkeys(row["structure"] for row in rows):
            points = [row for row in rows if (row["workload"], row["structure"]) == (workload, structure)]
            sizes = [float(row["mebibytes"]) for row in points]
            shares = [max(float(row["needless_percent"]), MINIMUM_PERCENT) for row in points]
            axis.loglog(sizes, shares, marker="o", label=structure)
        axis.axhline(0.1, color="gray", linestyle=":", label="Target")
        ticks = [4, 8, 16, 32, 64, 128]
        axis.set_xticks(ticks, labels=map(str, ticks))
        axis.set(title=f"{workload} changes, 2 GiB of lag", xlabel="Memory (MiB)")
        axis.minorticks_off()
    axes[0].set_ylabel("Misses on unchanged pages that wait (%)")
    axes[1].legend(loc="lower left")
    figure.savefig(output_path)


if __name__ == "__main__":
    plot_results(sys.argv[1], sys.argv[2])
