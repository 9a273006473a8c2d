#!/usr/bin/env python3
# case: B685 mended
"""Every wall clock steps a day ahead. A script sets them right and resets the cluster's clock at once. The primary has
not heard of its peers' new clocks yet, so it does nothing, and the cluster stays a day ahead.
Should (runbooks.md): "If the clocks are now right, run `reset-clock`."
usage: prompt_reset_clock_does_nothing.py ABREAST [control]   (exit 1: the bug shows; control: a second's wait first)"""

import time

from clocks_rig import Clocked, judge, wait_until
from cluster import Err

DAY = 86_400


def shows(binary: str, is_control: bool) -> object:
    cluster = Clocked(binary, 24100)
    cluster.ready()

    def lead(time_of_day: float) -> float:
        return time_of_day - time.time()

    for i in range(3):
        cluster.set_wall(i, DAY)
    wait_until(lambda: lead(int(cluster.ask("XADD", "marks", "*", "a", "b").split(b"-")[0]) / 1000) > DAY / 2)
    time.sleep(1)
    operator = cluster.conn(cluster.primary())
    for i in range(3):
        cluster.set_wall(i, 0)
    time.sleep(is_control)
    # A step of the clock costs the primary its lease for a moment.
    end = time.monotonic() + 20
    while isinstance(reply := operator("ABREAST", "RESET-CLOCK"), Err):
        assert time.monotonic() < end, reply
    seconds = lead(int(cluster.ask("TIME")[0]))
    print(f"the reset gave {reply!r}, and the cluster is {seconds:.0f} s ahead")
    return seconds > DAY / 2


judge(shows)
