#!/usr/bin/env python3
# case: B291 mended
"""A cluster of three was shut down node by node, an hour ago. Two nodes come back first, and the backup's wall clock is
15 minutes behind. A worker takes a job from a stream. Then the third node starts, and outvotes the wrong clock.
The job has now been "idle" for 15 minutes, and a second worker gets it, though the primary's clock was always right.
Should (commands.md, time.md): XAUTOCLAIM gives only "entries that have been idle for long enough", and one wrong
clock is tolerated, or the request is refused.
usage: late_clock_ages_pending_jobs.py ABREAST [control]   (exit 1: the bug shows; control: no clock is wrong)"""

import time

from clocks_rig import Clocked, judge, wait_until
from cluster import Err
from waits import go_on_without_the_others

HOUR, ERROR = 3600, 900


def shows(binary: str, is_control: bool) -> object:
    # An hour ago, when all three clocks were right.
    cluster = Clocked(binary, 24100, walls=[-HOUR] * 3)
    cluster.ready()
    cluster.kill(2)
    wait_until(lambda: "outside the sync set" in cluster.cli("status", 0)[1])
    cluster.ask("XGROUP", "CREATE", "jobs", "workers", "$", "MKSTREAM")
    cluster.ask("XADD", "jobs", "*", "resize", "picture:7")
    for i in range(3):
        cluster.kill(i)
        cluster.set_wall(i, 0)

    cluster.set_wall(1, 0 if is_control else -ERROR)
    cluster.start(0)
    cluster.start(1)
    go_on_without_the_others(cluster, 0)
    primary = cluster.ready()
    taken, job = (
        time.monotonic(),
        cluster.conn(primary)("XREADGROUP", "GROUP", "workers", "first", "STREAMS", "jobs", ">"),
    )
    if isinstance(job, Err):
        print("XREADGROUP was refused:", job)
        return False
    cluster.start(2)
    wait_until(lambda: abs(int(cluster.ask("TIME")[0]) - time.time()) < 3)
    idle_ms = cluster.ask("XPENDING", "jobs", "workers", "-", "+", 1)[0][2]
    claimed = cluster.ask("XAUTOCLAIM", "jobs", "workers", "second", 600_000, 0)[1]
    print(
        f"{time.monotonic() - taken:.1f} s after n{primary} delivered it, the job was idle for {idle_ms} ms, "
        f"and XAUTOCLAIM of those idle for ten minutes got {len(claimed)}"
    )
    return claimed


judge(shows)
