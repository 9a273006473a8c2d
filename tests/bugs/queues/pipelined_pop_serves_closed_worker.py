# case: B575 mended
"""Blocking pops still take jobs for workers that hung up seconds before, if a request ahead of them was held up.

features.md: "Nothing is popped for a client once the node knows that it has closed its connection". As in
locked_pop_serves_closed_worker.py (B537), a slow script holds the queue. But each worker sends `RPUSH` of a new job
together with its `BLPOP`. They get no answer, and close. When the script ends, 3 s later, a job is popped for each.

With `control` the workers send only the pop.

usage: pipelined_pop_serves_closed_worker.py ABREAST [control]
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
        worker.s.sendall((b"" if is_control else enc(["RPUSH", "jobs", "next"])) + enc(["BLPOP", "jobs", 1]))
    if select.select([worker.s for worker in workers], [], [], 1.5)[0]:
        raise NoScene("the pops were not held back")
    for worker in workers:
        worker.f.close()
        worker.s.close()
    slow.read()
    time.sleep(0.5)
    lost = JOBS - sum(job != b"next" for job in producer("LRANGE", "jobs", 0, -1))
    return lost > 0, f"{lost} jobs were popped for workers that had closed"


main(scene)
