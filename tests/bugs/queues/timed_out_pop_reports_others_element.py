# case: B682 mended
"""A blocking pop that times out reports a position at which its list has an element.

Its first attempt came between a push and the pop of an earlier waiter, and so left the element alone. That attempt's
position is reported all the same. The list's length at each position is worked out from the pushes and the pops.

usage: timed_out_pop_reports_others_element.py ABREAST
"""

import bisect
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from scenes import NoScene, main

WORKERS, SECONDS = 16, 8


def scene(program: str, _: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    pushes: list[int] = []
    pops: list[int] = []
    nils: list[int] = []
    end = time.monotonic() + SECONDS

    def work(worker: int) -> None:
        client = cluster.conn(primary)
        while time.monotonic() < end:
            if worker:
                position, popped = client("AT", 0, 0, "BLPOP", "jobs", 0.003)
                (pops if popped else nils).append(position)
            else:
                pushes.append(client("AT", 0, 0, "RPUSH", "jobs", 1)[0])
                time.sleep(0.001)

    with ThreadPoolExecutor(WORKERS + 1) as pool:
        list(pool.map(work, range(WORKERS + 1)))
    if not nils or not pops:
        raise NoScene(f"{len(pops)} pops were served, and {len(nils)} timed out")
    pops.sort()
    wrong = [at for at in nils if bisect.bisect_right(pushes, at) > bisect.bisect_right(pops, at)]
    return bool(wrong), f"{len(wrong)} of {len(nils)} nils have a position at which the list has an element"


main(scene)
