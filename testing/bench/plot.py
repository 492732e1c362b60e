#!/usr/bin/env python3
"""Draws the read p99 against the load, with a line through each system's medians and a dot for every run."""

import argparse
import csv
from collections import defaultdict
from pathlib import Path
from statistics import median

import matplotlib.pyplot as plt

TARGET_MS = 10
# Slower runs are drawn here. So is "inf", which means that over 1% of the reads failed.
TOP_MS = 1000
COLOURS, MARKERS = ("#0072b2", "#777777", "#d55e00"), "os^"

Runs = dict[int, list[float]]


def read(path: Path) -> dict[str, Runs]:
    systems: dict[str, Runs] = defaultdict(lambda: defaultdict(list))
    with path.open(newline="") as file:
        for row in csv.DictReader(file):
            runs = [min(float(p99), TOP_MS) for p99 in row["p99_ms"].split()]
            systems[row["system"]][int(row["reads_per_second"])] += runs
    return systems


def draw(systems: dict[str, Runs], path: Path) -> None:
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "", "font.size": 11})
    figure, axes = plt.subplots(figsize=(7.5, 3.8), layout="constrained")
    for (name, runs), colour, marker in zip(systems.items(), COLOURS, MARKERS):
        rates = sorted(runs)
        axes.plot(rates, [median(runs[rate]) for rate in rates], color=colour, marker=marker, label=name)
        for rate in rates:
            axes.scatter([rate] * len(runs[rate]), runs[rate], color=colour, s=9, alpha=0.5)
    axes.axhline(TARGET_MS, color="black", linestyle=":", linewidth=1, label=f"Target: {TARGET_MS} ms")
    axes.set(xlabel="Reads a second offered to two cores, beside 20,000 writes",
             ylabel="Read p99, in ms (log scale)", yscale="log", xlim=(0, None), ylim=(1, 1.3 * TOP_MS))
    axes.set_yticks([1, 10, 100, TOP_MS], ["1", "10", "100", f"{TOP_MS:,}+\nor failed"])
    axes.xaxis.set_major_formatter("{x:,.0f}")
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.25)
    axes.legend(loc="lower center", bbox_to_anchor=(0.5, 1), ncols=4, frameon=False, columnspacing=1)
    figure.savefig(path, metadata={"Date": None, "Creator": None})


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("figures", type=Path, help="a CSV file of up to three systems, with the columns"
                        " system, reads_per_second and p99_ms. Spaces part the runs in the last")
    parser.add_argument("picture", type=Path, help="the SVG file to write")
    options = parser.parse_args()
    draw(read(options.figures), options.picture)


if __name__ == "__main__":
    main()
