"""Runs as many cases at once as the machine holds, the longest first."""

import time
from collections.abc import Callable

from runner.attempt import Attempt, Outcome, Setup
from runner.cases import Case
from runner.costs import DEFAULT, Capacity, Cost

# At most one case starts in each tick, so that their nodes do not all start at the same moment.
TICK_S = 0.05


def next_case(waiting: list[Case], running: list[Case], costs: dict[str, Cost], capacity: Capacity) -> Case | None:
    """The case to start now, if any fits."""

    def cost(case: Case) -> Cost:
        return costs.get(case.command, DEFAULT)

    def fits(case: Case) -> bool:
        together = [*running, case]
        alone = sum(it.is_alone for it in together)
        is_quiet = alone == 0 or alone == len(together) <= capacity.alone_jobs
        return not running or (is_quiet and capacity.holds(list(map(cost, together))))

    return max(filter(fits, waiting), key=lambda case: (case.is_alone, cost(case).seconds), default=None)


def run_all(
    cases: list[Case],
    setup: Setup,
    costs: dict[str, Cost],
    capacity: Capacity,
    on_end: Callable[[Attempt, Outcome], None],
) -> None:
    waiting = list(cases)
    running: list[Attempt] = []
    try:
        while waiting or running:
            if case := next_case(waiting, [attempt.case for attempt in running], costs, capacity):
                waiting.remove(case)
                running.append(Attempt(case, setup))
            time.sleep(TICK_S)
            for attempt in list(running):
                if outcome := attempt.poll():
                    on_end(attempt, outcome)
                    attempt.close()
                    running.remove(attempt)
    finally:
        for attempt in running:
            attempt.close()
