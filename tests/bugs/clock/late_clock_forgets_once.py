#!/usr/bin/env python3
# case: B289 mended
"""A cluster of three was shut down node by node, an hour ago. Two nodes come back first, and the wall clock of one is
15 minutes behind. A client writes under ONCE. Then the third node starts, and outvotes the wrong clock.
Within a minute the client is forgotten, and its retry runs a second time.
Should (contract.md): a client's numbers "are remembered until ten minutes after its last use".
usage: late_clock_forgets_once.py ABREAST [control]   (exit 1: the bug shows; control: no clock is wrong)"""

import time

from clocks_rig import Clocked, judge, wait_until
from cluster import Err
from waits import go_on_without_the_others

HOUR, ERROR = 3600, 900
WRITE = ("ONCE", "checkout", 1, "INCRBY", "charged", 100)


def shows(binary: str, is_control: bool) -> object:
    # An hour ago, when all three clocks were right.
    cluster = Clocked(binary, 24100, walls=[-HOUR] * 3)
    cluster.ready()
    cluster.kill(2)
    wait_until(lambda: "outside the sync set" in cluster.cli("status", 0)[1])
    cluster.ask("SET", "charged", 0)
    for i in range(3):
        cluster.kill(i)
        cluster.set_wall(i, 0)

    cluster.set_wall(1, 0 if is_control else -ERROR)
    cluster.start(0)
    cluster.start(1)
    go_on_without_the_others(cluster, 0)
    primary = cluster.ready()
    time.sleep(1)
    # The sweep runs once a minute, and skips the first minute of a primary.
    time.sleep(105)
    used, first = time.monotonic(), cluster.conn(primary)(*WRITE)
    cluster.start(2)
    cluster.ready()
    wait_until(lambda: abs(int(cluster.ask("TIME")[0]) - time.time()) < 3)
    time.sleep(25)
    retry, charged = cluster.ask(*WRITE), int(cluster.ask("GET", "charged"))
    said = "was refused" if isinstance(first, Err) else f"answered {first}"
    print(
        f"ONCE {said}; its retry {time.monotonic() - used:.0f} s later answered {retry}, and the counter is {charged}"
    )
    return charged != 100


judge(shows)
