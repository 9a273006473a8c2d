#!/usr/bin/env python3
# case: B292 mended
"""Every wall clock steps a day ahead, and is corrected. A worker then takes a job from a stream, and dies. The operator
runs `abreast reset-clock`, as the runbook says. From then on the job's idle time is 0 for a day, so no other worker's
XAUTOCLAIM gets it. Before the reset its idle time was right.
Should (runbooks.md): the reset leaves everything "the time that it has left", and (commands.md) XAUTOCLAIM gives
"the pending entries that have been idle for long enough".
usage: reset_clock_strands_pending_jobs.py ABREAST [control]   (exit 1: the bug shows; control: no reset-clock)"""

import time
from typing import Any

from clocks_rig import Clocked, judge, wait_until

DAY = 86_400


def shows(binary: str, is_control: bool) -> object:
    cluster = Clocked(binary, 24100)
    primary, ask = cluster.ready(), cluster.ask
    for i in range(3):
        cluster.set_wall(i, DAY)
    wait_until(lambda: int(ask("TIME")[0]) > time.time() + DAY / 2)
    time.sleep(1)
    for i in range(3):
        cluster.set_wall(i, 0)
    wait_until(lambda: "reset-clock" in cluster.cli("status", primary)[1])

    ask("XGROUP", "CREATE", "jobs", "workers", "$", "MKSTREAM")
    ask("XADD", "jobs", "*", "resize", "picture:7")
    assert ask("XREADGROUP", "GROUP", "workers", "dies", "STREAMS", "jobs", ">")

    def idle_ms() -> Any:
        return ask("XPENDING", "jobs", "workers", "-", "+", 1)[0][2]

    time.sleep(2)
    before = idle_ms()
    if not is_control:
        assert cluster.cli("reset-clock", primary)[0] == 0
        wait_until(lambda: abs(int(ask("TIME")[0]) - time.time()) < 5)
    time.sleep(5)
    after, claimed = idle_ms(), ask("XAUTOCLAIM", "jobs", "workers", "lives", 3000, 0)[1]
    print(
        f"the job was idle for {before} ms, and 5 s later for {after} ms; "
        f"XAUTOCLAIM of those idle for 3 s got {len(claimed)}"
    )
    return not claimed


judge(shows)
