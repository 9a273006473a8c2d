"""What each case takes of the machine, and which cases fit on it together."""

import os
import re
from dataclasses import dataclass
from pathlib import Path

from runner.cases import InputError, read_lines

HEADER = """\
# Written by `tests/bugs/run --measure`. It only decides the order of the cases, and how many run at once.
# Seconds, cores in the busiest second, GiB of memory at the peak, and the case.
"""


@dataclass(frozen=True)
class Cost:
    seconds: int
    cores: int
    gib: int


# For a case that has not been measured. Few cases need more.
DEFAULT = Cost(seconds=60, cores=4, gib=4)

# How many times over the cases' peaks may fill the cores. A case uses on average a third of the cores of its busiest
# second, and those seconds seldom coincide, so 5 / 3 keeps the machine about half busy, and 4 / 3 about 40%.
# If timed cases begin to fail, lower this first. See journal/decisions/quick-strict-ci.md.
OVERBOOKING = 5 / 3
# The cores for each case that is marked `alone`. None of them uses more than four.
CORES_WHEN_ALONE = 10


@dataclass(frozen=True)
class Capacity:
    """What the cases that run at one time may take between them."""

    jobs: int
    cores: int
    gib: int
    # Of the cases that are marked `alone`, which run only beside each other.
    alone_jobs: int = 1

    @staticmethod
    def of_this_machine(jobs: int | None) -> "Capacity":
        """Holds two cores back, since the fewer cases run at once, the less their peaks even out."""
        cores = len(os.sched_getaffinity(0))
        available_kib = int(Path("/proc/meminfo").read_text().partition("MemAvailable:")[2].split()[0])
        return Capacity(
            jobs=jobs or round(cores * OVERBOOKING * 9 / 16),
            cores=round((cores - 2) * OVERBOOKING),
            gib=(available_kib >> 20) * 2 // 3,
            alone_jobs=cores // CORES_WHEN_ALONE,
        )

    def holds(self, costs: list[Cost]) -> bool:
        """One case always fits, so that a small machine runs every case too."""
        cores, gib = sum(cost.cores for cost in costs), sum(cost.gib for cost in costs)
        return len(costs) == 1 or (len(costs) <= self.jobs and cores <= self.cores and gib <= self.gib)


def read_costs(path: Path) -> dict[str, Cost]:
    costs = {}
    for line in read_lines(path) if path.exists() else []:
        match = re.fullmatch(r"(\d+)\s+(\d+)\s+(\d+)\s+(.+)", line)
        if not match:
            raise InputError(f"{path.name}: expected `SECONDS CORES GIB CASE`, not `{line}`")
        costs[match[4]] = Cost(int(match[1]), int(match[2]), int(match[3]))
    return costs


def write_costs(path: Path, costs: dict[str, Cost]) -> None:
    lines = (f"{cost.seconds:3} {cost.cores:2} {cost.gib:2}  {command}\n" for command, cost in sorted(costs.items()))
    path.write_text(HEADER + "".join(lines))
