# case: B682 mended
"""A blocking pop under ONCE that times out reports a position at which its list has an element.

The nil is saved by a record of its own, which does not look at the list, and that record's position is reported.
Each pop here has a list of its own, and one push at about its timeout. A nil must lie before that push.

With `control` the pops have no ONCE.

usage: timed_out_once_reports_late_position.py ABREAST [control]
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, enc
from scenes import NoScene, main

WORKERS, ROUNDS, TIMEOUT = 8, 600, 0.004


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()

    def work(worker: int) -> tuple[int, list[str]]:
        popper, pusher = cluster.conn(primary), cluster.conn(primary)
        delay, nils, wrong = TIMEOUT, 0, []
        for number in range(1, ROUNDS + 1):
            key, once = f"{worker}:{number}", [] if is_control else ["ONCE", worker, number]
            popper.s.sendall(enc(["AT", 0, 0, *once, "BLPOP", key, TIMEOUT]) + enc(["POSITION"]))
            time.sleep(delay * random.uniform(0.9, 1.1))
            pushed_at, _ = pusher("AT", 0, 0, "RPUSH", key, "job")
            (position, popped), asked = popper.read(), popper.read()
            # It keeps to the delay at which half of the pushes come in time.
            delay = min(delay * (1.03 if popped else 0.97), 5 * TIMEOUT)
            nils += not popped
            if asked != position or (position >= pushed_at) != bool(popped):
                wrong.append(f"pushed at {pushed_at}, got [{position}, {popped}] and then {asked}")
            if once and not popped and popper(*once, "BLPOP", key, TIMEOUT):
                wrong.append("a nil was not saved")
        return nils, wrong

    with ThreadPoolExecutor(WORKERS) as pool:
        results = list(pool.map(work, range(WORKERS)))
    nils, wrong = sum(nils for nils, _ in results), [line for _, lines in results for line in lines]
    if not nils:
        raise NoScene("no pop timed out")
    return bool(wrong), f"{nils} pops timed out, and {len(wrong)} answers were wrong {wrong[:3]}"


main(scene)
