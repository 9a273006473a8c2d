#!/usr/bin/python3
"""Draws the plots of docs/replay.md from the figures in docs/img/replay/."""

import contextlib
import csv
from pathlib import Path

import matplotlib

matplotlib.use("svg")
import matplotlib.pyplot as plt  # noqa: E402

IMAGES = Path(__file__).parents[2] / "docs/img"
COLOURS = {"serial": "#777777", "graph": "#d55e00", "sharded": "#0072b2"}
# The same figures then give the same file.
plt.rcParams.update({"svg.hashsalt": "abreast", "svg.fonttype": "none", "font.size": 10})


def rows(group):
    with open(IMAGES / "replay" / f"{group}.csv") as file:
        return list(csv.DictReader(line for line in file if not line.startswith("#")))


@contextlib.contextmanager
def figure(name, title, x_label, y_label):
    whole, axes = plt.subplots(figsize=(8, 3.8), layout="constrained")
    yield axes
    axes.set(title=title, xlabel=x_label, ylabel=y_label)
    axes.spines[["top", "right"]].set_visible(False)
    axes.grid(alpha=0.25)
    axes.legend(frameon=False, loc="center left", bbox_to_anchor=(1, 0.5))
    whole.savefig(IMAGES / f"{name}.svg", metadata={"Date": None})


def rates(axes, group, kinds):
    """One line for each strategy and each of `kinds`, which maps them to a label and a style."""
    for strategy, colour in COLOURS.items():
        for kind, (label, style) in kinds.items():
            found = [row for row in rows(group) if row["series"] == f"{strategy} {kind}"]
            if found:
                xs, ys = [int(row["x"]) for row in found], [int(row["rate"]) / 1000 for row in found]
                axes.plot(xs, ys, style, marker="o", color=colour, label=f"{strategy}{label}")
    axes.set_ylim(bottom=0)


def lags(axes, group):
    found = rows(group)
    for name, style in {"serial": "-", "sharded on 5 cores": "-", "sharded on 8 cores": "--"}.items():
        axes.plot([max(int(row[name]), 1) for row in found], style, color=COLOURS[name.split()[0]], label=name)
    axes.axhline(100, color="black", linewidth=0.6, linestyle=":", label="the 100 ms target")
    axes.set_yscale("log")
    axes.yaxis.set_major_formatter("{x:,.0f}")


RATE, LAG = "million records a second", "worst lag, ms"

with figure("replay-workers", "Replay, without checkpoints", "workers", RATE) as axes:
    rates(axes, "workers", {"uniform": (", uniform", "-"), "viral": (", viral", "--")})

with figure("replay-heat", "Sixteen workers and one viral album", "its share of the writes, %", RATE) as axes:
    rates(axes, "heat", {"hot-share": ("", "-")})

with figure("replay-emulated", "EMULATED: an engine that waits 17 µs a record", "workers", RATE) as axes:
    rates(axes, "emulated", {"waiting": ("", "-")})
    axes.set_xscale("log", base=4)
    axes.xaxis.set_major_formatter("{x:.0f}")

writes = [int(row["writes"]) for row in rows("lag")]
title = f"Three backups behind {sum(writes) // len(writes)},000 writes a second"
with figure("replay-lag", title, "seconds", LAG) as axes:
    lags(axes, "lag")

with figure("replay-catch-up", "A backup is stopped for ten seconds", "seconds", LAG) as axes:
    lags(axes, "catch_up")
