# case: B643 mended alone
"""While the waiters for one key have every seat, scripts on an unrelated key are no longer served in turn, and starve.

features.md: a slow script holds back only the writers of its own keys. One holds `report` on its second run, and eight
short scripts wait for that key. Since B578's fix they take all the seats. Six other clients keep sending scripts of
20 ms for the key `views`. With no seat, such a script cannot queue for `views`: it gives up, polls, runs in vain and
gives up again, while later ones pass it. It may lose until the unrelated script has ended.

With `control` nobody waits for `report`.

usage: seatless_script_starves.py ABREAST [control]
"""

import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from cluster import Cluster, enc
from scenes import main, memory_folder

SECONDS, CLIENTS = 6, 6
SHORT = "local views = redis.call('incr', KEYS[1]) for _ = 1, 3e6 do end return views"
SLOW = """
redis.call('incr', KEYS[1])
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() + ARGV[1]
while now() < stop do for _ = 1, 100000 do end end
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    # The library's nodes have two threads, and then only one is left for the other key's scripts.
    launcher = Path(memory_folder()) / "abreast"
    launcher.write_text(f'#!/bin/bash\nwords="$*"\nexec {program} ${{words/--threads 2/--threads 8}}\n')
    launcher.chmod(0o755)
    cluster = Cluster(str(launcher), 24700)
    primary = cluster.ready()
    slow, *waiters = (cluster.conn(primary) for _ in range(1 if is_control else 9))
    slow.s.sendall(enc(["EVAL", SLOW, 1, "report", SECONDS]))
    time.sleep(1)
    cluster.conn(primary)("INCR", "report")
    time.sleep(SECONDS - 0.7)
    for waiter in waiters:
        waiter.s.sendall(enc(["EVAL", SHORT, 1, "report"]))
    time.sleep(0.3)
    end = time.monotonic() + SECONDS - 1

    def worst_wait(_: int) -> tuple[int, float]:
        client, last, worst = cluster.conn(primary), 0, (0, 0.0)
        while (sent := time.monotonic()) < end:
            views = client("EVAL", SHORT, 1, "views")
            last, worst = views, max(worst, (views - last - 1, time.monotonic() - sent))
        return worst

    with ThreadPoolExecutor(CLIENTS) as pool:
        passed, took = max(pool.map(worst_wait, range(CLIENTS)))
    return passed > 4 * CLIENTS, f"{passed} scripts ended while one waited, for {took:.1f} s"


main(scene)
