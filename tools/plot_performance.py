#!/usr/bin/env python3
"""Draw the plots of docs/performance.md from docs/performance/measurements.csv.

Requires: pip install matplotlib
"""

import csv
from collections import defaultdict
from pathlib import Path

import matplotlib.pyplot as plt

DIRECTORY = Path(__file__).resolve().parent.parent / "docs" / "performance"
MAX_P99_MS = 400
AXES = {
    "load": ("offered queries per second on 8 cores", f"p99 in ms ({MAX_P99_MS}: that or worse)"),
    "recall": ("store reads per query", "recall@10"),
}
REFERENCE_LINES = {"load": 150, "recall": 0.95}


def main() -> None:
    points: dict[str, dict[str, list[tuple[float, float]]]] = defaultdict(lambda: defaultdict(list))
    with (DIRECTORY / "measurements.csv").open() as file:
        for row in csv.DictReader(file):
            points[row["plot"]][row["series"]].append((float(row["x"]), min(float(row["y"]), MAX_P99_MS)))
    plt.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "pagevec"})
    for name, (x_label, y_label) in AXES.items():
        figure, axes = plt.subplots(figsize=(7.5, 4), layout="constrained")
        for series, values in points[name].items():
            # The load plot has every step of several searches, so a line would suggest one run.
            axes.plot(*zip(*sorted(values), strict=True), "o" if name == "load" else "o-", label=series)
        axes.axhline(REFERENCE_LINES[name], color="gray", linestyle="--", linewidth=1)
        axes.set(xlabel=x_label, ylabel=y_label)
        axes.set_xlim(left=0)
        axes.grid(alpha=0.3)
        axes.legend(fontsize="small")
        figure.savefig(DIRECTORY / f"{name}.svg", metadata={"Date": None})


if __name__ == "__main__":
    main()
