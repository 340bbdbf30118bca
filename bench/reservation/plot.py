"""Draws docs/images/reservation.svg from results.csv. Needs matplotlib.

journal/decisions/reservation-order.md has the commands that produce the results.
"""

import csv
from pathlib import Path

import matplotlib.pyplot as plt
from matplotlib.ticker import NullFormatter, StrMethodFormatter

DIRECTORY = Path(__file__).parent
LOAD_TITLES = {
    "ample": "Ample balances",
    "scarce": "Scarce balances",
    "capped": "Escrow caps",
    "capped_50": "Escrow caps, 50 participants",
}
STRATEGY_STYLES = {
    "optimistic": ("Optimistic (default)", "#0072b2", "o"),
    "ordered": ("Ordered (baseline)", "#555555", "s"),
    "wound_wait": ("Wound-wait", "#009e73", "^"),
    "abort_retry": ("Abort and retry", "#d55e00", "x"),
}
METRIC_LABELS = {"settled_per_second": "Settled cycles/s", "p99_ms": "p99 of an outcome, ms"}


def draw_panel(axes, rows, metric):
    for strategy, (label, color, marker) in STRATEGY_STYLES.items():
        points = sorted((int(row["concurrency"]), float(row[metric])) for row in rows if row["strategy"] == strategy)
        if points:
            axes.loglog(*zip(*points), label=label, color=color, marker=marker, markersize=4)
    axes.set_xticks(sorted({int(row["concurrency"]) for row in rows}))
    for axis in (axes.xaxis, axes.yaxis):
        axis.set_major_formatter(StrMethodFormatter("{x:,.0f}"))
        axis.set_minor_formatter(NullFormatter())
    axes.grid(alpha=0.3)


def draw_figure():
    with open(DIRECTORY / "results.csv", newline="") as results:
        rows = [row for row in csv.DictReader(results) if row["seed"] == "1"]
    plt.rcParams.update({"font.size": 9, "svg.fonttype": "none", "svg.hashsalt": "reservation"})
    figure, panels = plt.subplots(len(METRIC_LABELS), len(LOAD_TITLES), figsize=(12, 5.6), sharey="row", layout="constrained")
    for column, (load, title) in enumerate(LOAD_TITLES.items()):
        for axes, metric in zip(panels[:, column], METRIC_LABELS):
            draw_panel(axes, [row for row in rows if row["load"] == load], metric)
        panels[0, column].set_title(title)
        panels[-1, column].set_xlabel("Concurrent cycles")
    for axes, label in zip(panels[:, 0], METRIC_LABELS.values()):
        axes.set_ylabel(label)
    panels[-1, 0].set_yticks([500, 1000, 2000, 5000, 10000, 25000])
    figure.legend(*panels[0, -1].get_legend_handles_labels(), loc="outside upper center", ncols=len(STRATEGY_STYLES), frameon=False)
    figure.savefig(DIRECTORY / "../../docs/images/reservation.svg", metadata={"Date": None})


if __name__ == "__main__":
    draw_figure()
