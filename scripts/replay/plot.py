#!/usr/bin/python3
"""Draws the plots in docs/img/ from the CSV files there."""

import contextlib
import csv
import statistics
from collections.abc import Iterator
from pathlib import Path

import matplotlib
from matplotlib.axes import Axes
from matplotlib.figure import Figure

IMAGES = Path(__file__).parents[2] / "docs/img"
GREY, ORANGE, BLUE, GREEN = "#777777", "#d55e00", "#0072b2", "#009e73"
COLOURS = {"serial": GREY, "graph": ORANGE, "sharded": BLUE}
# For each `kind` in throughput.csv, the title of its panel and the colour of its first bar.
PANELS = {
    "ceiling": ("Flat out for 20 s, at any latency, with the data in memory (median and range)", BLUE),
    "fresh": ("Held for ten minutes, with 99% of writes acknowledged within 20 ms", GREEN),
}


def rows(name: str) -> list[dict[str, str]]:
    with open(IMAGES / f"{name}.csv", encoding="utf-8-sig") as file:
        return list(csv.DictReader(line for line in file if not line.startswith("#")))


@contextlib.contextmanager
def figure(name: str, height: float) -> Iterator[Figure]:
    whole = Figure(figsize=(8, height), layout="constrained")
    yield whole
    whole.savefig(IMAGES / f"{name}.svg", metadata={"Date": None})


@contextlib.contextmanager
def line_plot(name: str, title: str, x_label: str, y_label: str) -> Iterator[Axes]:
    with figure(name, height=3.8) as whole:
        axes = whole.subplots()
        yield axes
        axes.set(title=title, xlabel=x_label, ylabel=y_label)
        axes.spines[["top", "right"]].set_visible(False)
        axes.grid(alpha=0.25)
        axes.legend(frameon=False, loc="center left", bbox_to_anchor=(1, 0.5))


def rates(axes: Axes, group: str, kinds: dict[str, tuple[str, str]]) -> None:
    """One line for each strategy and each of `kinds`, which maps them to a label and a style."""
    for strategy, colour in COLOURS.items():
        for kind, (label, style) in kinds.items():
            found = [row for row in rows(f"replay/{group}") if row["series"] == f"{strategy} {kind}"]
            if found:
                xs, ys = [int(row["x"]) for row in found], [int(row["rate"]) / 1000 for row in found]
                axes.plot(xs, ys, style, marker="o", color=colour, label=f"{strategy}{label}")
    axes.set_ylim(bottom=0)


def lags(axes: Axes, group: str) -> None:
    found = rows(f"replay/{group}")
    for name, colour in {"serial": GREY, "sharded on 5 cores": GREEN, "sharded on 8 cores": BLUE}.items():
        # Positions are sampled every 20 ms, so a shorter lag cannot be told from that.
        axes.plot([max(int(row[name]), 20) for row in found], color=colour, label=name)
    axes.axhline(100, color="black", linewidth=0.6, linestyle=":", label="the 100 ms target")
    axes.set_yscale("log")
    axes.set_yticks([20, 100, 1000, 10000], ["≤ 20", "100", "1,000", "10,000"])
    axes.set_xticks(range(0, len(found), 5))


def draw_replay() -> None:
    rate, lag = "million records a second", "worst lag, ms"

    with line_plot("replay-workers", "Replay, without checkpoints", "workers", rate) as axes:
        rates(axes, "workers", {"uniform": (", uniform", "-"), "viral": (", viral", "--")})

    with line_plot("replay-heat", "Sixteen workers and one viral album", "its share of the writes, %", rate) as axes:
        rates(axes, "heat", {"hot-share": ("", "-")})

    with line_plot("replay-emulated", "EMULATED: an engine that waits 17 µs a record", "workers", rate) as axes:
        rates(axes, "emulated", {"waiting": ("", "-")})
        axes.set_xscale("log", base=4)
        axes.xaxis.set_major_formatter("{x:.0f}")

    thousands = statistics.mean(int(row["writes"]) for row in rows("replay/lag"))
    title = f"Three backups behind {round(thousands) * 1000:,} writes a second"
    with line_plot("replay-lag", title, "seconds", lag) as axes:
        lags(axes, "lag")

    with line_plot("replay-catch-up", "The backup on 8 cores is stopped for ten seconds", "seconds", lag) as axes:
        lags(axes, "catch_up")


def draw_throughput() -> None:
    """A bar for each row of throughput.csv, whose last column has each run's rate, with spaces between them."""
    panels = {kind: [row for row in rows("throughput") if row["kind"] == kind] for kind in PANELS}
    with figure("throughput", height=3.2) as whole:
        all_axes = whole.subplots(len(panels), sharex=True, height_ratios=[len(bars) for bars in panels.values()])
        for axes, (kind, bars) in zip(all_axes, panels.items(), strict=True):
            title, colour = PANELS[kind]
            for place, bar in enumerate(bars):
                runs = [int(rate) for rate in bar["writes_per_second"].split()]
                median = statistics.median(runs)
                axes.barh(place, median, height=0.65, color=GREY if place else colour)
                if min(runs) < max(runs):
                    axes.plot([min(runs), max(runs)], [place, place], "|-", color="black", linewidth=1)
                label = f"{float(f'{median:.3g}'):,.0f}"
                axes.annotate(label, (max(runs), place), xytext=(6, 0), textcoords="offset points", va="center")
            axes.set_yticks(range(len(bars)), [bar["system"] for bar in bars])
            axes.set_ylim(len(bars) - 0.5, -0.5)
            axes.set_title(title, loc="left", fontsize=10)
            axes.margins(x=0.13)
            axes.spines[["top", "right"]].set_visible(False)
            axes.xaxis.set_major_formatter("{x:,.0f}")
        all_axes[-1].set_xlabel("durable write transactions a second, each with two reads")


def draw_ten_minutes() -> None:
    """A line for each row of ten-minutes.csv, whose last column has a figure for every ten seconds."""
    with line_plot("ten-minutes", "Acknowledgements", "minutes", "the worst second's p99 in every ten, ms") as axes:
        for row, colour in zip(rows("ten-minutes"), (GREEN, BLUE, ORANGE, GREY), strict=False):
            times = [int(ms) for ms in row["p99_ms"].split()]
            axes.plot([(n + 0.5) / 6 for n in range(len(times))], times, color=colour, label=row["run"])
        axes.axhline(20, color="black", linewidth=0.6, linestyle=":", label="the 20 ms target")
        axes.set_yscale("log")
        axes.set_yticks([10, 20, 50, 100, 300], ["10", "20", "50", "100", "300"])


if __name__ == "__main__":
    # The same figures then give the same file.
    matplotlib.rcParams.update({"svg.hashsalt": "abreast", "svg.fonttype": "none", "font.size": 10})
    draw_replay()
    draw_throughput()
    draw_ten_minutes()
