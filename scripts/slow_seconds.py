"""Finds out why a benchmark's writes were slow, from what the primary and the machine report each second."""

import os
import re
import statistics
import time
import urllib.request
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass, field
from pathlib import Path

WORST_SHOWN = 8
WAIT = re.compile(r"^abreast_write_(\w+)_wait_seconds_sum (\S+)$", re.MULTILINE)
WAITS = ["lock", "disk", "admission", "commit"]
SECTOR_MB = 512e-6

Readings = dict[str, float]
"""Counters that only grow, or their growth in one second."""


def read_machine(folder: Path) -> Readings:
    """The time that our cores were idle or taken by the host, and the work of the disk under `folder`."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    cores = [words for words in map(str.split, Path("/proc/stat").read_text().splitlines()) if words[0] in ours]
    percent = 100 / os.sysconf("SC_CLK_TCK") / len(cores)
    readings = {
        "time": time.monotonic(),
        "idle": percent * sum(int(core[4]) + int(core[5]) for core in cores),
        "stolen": percent * sum(int(core[8]) for core in cores),
    }
    device = folder.stat().st_dev
    with suppress(FileNotFoundError):
        disk = list(map(int, Path(f"/sys/dev/block/{os.major(device)}:{os.minor(device)}/stat").read_text().split()))
        readings |= {"read": disk[2] * SECTOR_MB, "written": disk[6] * SECTOR_MB, "discarded": disk[13] * SECTOR_MB}
    return readings


def read_metrics(url: str | None) -> str:
    """Empty if there are none, or the node does not answer in time."""
    if url:
        direct = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        with suppress(OSError), direct.open(url, timeout=0.5) as page:
            return str(page.read().decode())
    return ""


@dataclass
class Second:
    number: int
    writes: int
    slow: int
    missed: int
    growth: Readings


def row(label: str, seconds: list[Second]) -> str:
    def total(name: str) -> float:
        return sum(second.growth.get(name, 0) for second in seconds)

    writes = max(1, sum(second.writes for second in seconds))
    machine = [total(name) / total("time") for name in ("idle", "stolen", "read", "written", "discarded")]
    offered = writes + sum(second.missed for second in seconds)
    cells = [f"{100 * sum(second.slow for second in seconds) / offered:.1f}"]
    cells += [f"{1000 * total(name) / writes:.1f}" for name in WAITS] + [f"{rate:.0f}" for rate in machine]
    return "".join(f"{cell:>7}" for cell in [label, *cells])


@dataclass
class Recorder:
    """Takes the readings of one run."""

    folder: Path
    metrics_url: str | None
    last: Readings = field(default_factory=dict)
    seconds: list[Second] = field(default_factory=list)

    def end_second(self, number: int, writes: int, slow: int, missed: int) -> None:
        now = self.last | read_machine(self.folder)
        now |= {name: float(total) for name, total in WAIT.findall(read_metrics(self.metrics_url))}
        if self.last and number >= 0:
            growth = {name: now[name] - before for name, before in self.last.items()}
            self.seconds.append(Second(number, writes, slow, missed, growth))
        self.last = now

    def print_summary(self) -> None:
        worst = sorted((second for second in self.seconds if second.slow), key=lambda second: -second.slow)
        print("% of writes missed or over 20 ms; a write's mean waits in ms; % of the cores; the disk's MB/s:")
        print(
            "".join(
                f"{name:>7}"
                for name in [
                    "second",
                    "slow",
                    "lock",
                    "disk",
                    "held",
                    "commit",
                    "idle",
                    "stolen",
                    "read",
                    "write",
                    "trim",
                ]
            )
        )
        print(row("all", self.seconds))
        for second in sorted(worst[:WORST_SHOWN], key=lambda second: second.number):
            print(row(str(second.number), [second]))
        minutes = [self.seconds[start : start + 60] for start in range(0, len(self.seconds), 60)]
        by_minute: dict[str, Callable[[Second], float]] = {
            "thousands of writes a second": lambda second: second.writes / 1000,
            "thousands of slow ones": lambda second: second.slow / 1000,
            "% idle": lambda second: second.growth["idle"],
            "% stolen": lambda second: second.growth["stolen"],
        }
        for name, figure in by_minute.items():
            print(f"by minute, {name}:", *(round(statistics.mean(map(figure, minute))) for minute in minutes))
