# case: B537 mended
"""Blocking pops that wait behind a slow script take jobs for workers that hung up seconds before. The jobs are lost.

A slow script holds the queue on its second run. Ten workers each send `BLPOP jobs 1`, get no answer by their timeout,
and close after 1.5 s. The node reads the end of each connection. When the script ends, 3 s later, it pops a job for
each of them all the same.

With `control` the workers stay, and get their jobs.

usage: locked_pop_serves_closed_worker.py ABREAST [control]
"""

import select
import time

from cluster import Cluster, enc
from scenes import NoScene, main

SECONDS, WORKERS, JOBS = 5, 10, 100
SLOW = """
redis.call('set', 'length', redis.call('llen', KEYS[1]))
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() + ARGV[1]
while now() < stop do for _ = 1, 100000 do end end
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 25100)
    primary = cluster.ready()
    producer, slow, *workers = (cluster.conn(primary) for _ in range(2 + WORKERS))
    slow.s.sendall(enc(["EVAL", SLOW, 1, "jobs", SECONDS]))
    time.sleep(1)
    producer("RPUSH", "jobs", *range(JOBS))
    time.sleep(SECONDS - 0.5)
    for worker in workers:
        worker.s.sendall(enc(["BLPOP", "jobs", 1]))
    if select.select([worker.s for worker in workers], [], [], 1.5)[0]:
        raise NoScene("the pops were not held back")
    if not is_control:
        for worker in workers:
            worker.f.close()
            worker.s.close()
    slow.read()
    taken = sum(isinstance(worker.read(), list) for worker in workers) if is_control else 0
    time.sleep(0.5)
    lost = JOBS - taken - producer("LLEN", "jobs")
    return lost > 0, f"{lost} jobs were popped for workers that had closed"


main(scene)
