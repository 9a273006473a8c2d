# case: B515 mended
"""One job that is offered while the primary's lease has lapsed ends every waiter of its queue with `-NOREPLICAS`.

Twenty workers wait in `BLPOP jobs 0`. The backups pause for 1.2 s, and there is no failover. One push was admitted
just before, and reaches the waiters during the lapse. (Here it is a script of 0.8 s. A plain push does the same if
the primary itself pauses while it serves the waiters.) The first worker's turn is refused, so the job stays and is
offered to the next, and so on. A new `BLPOP` would have been held until the lease was back.

With `control` the backups pause only after the push.

usage: turn_in_lapse_fails_all_waiters.py ABREAST [control]
"""

import collections
import signal
import time

from cluster import Cluster, Err, enc
from scenes import NoScene, main

WORKERS = 20
PUSH = """
redis.call('rpush', KEYS[1], 'job')
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() + 0.8
while now() < stop do for _ = 1, 100000 do end end
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 24900)
    primary = cluster.ready()
    backups = [process for node, process in cluster.p.items() if node != primary]
    producer, workers = cluster.conn(primary), [cluster.conn(primary) for _ in range(WORKERS)]
    for worker in workers:
        worker.s.sendall(enc(["BLPOP", "jobs", 0]))
    time.sleep(0.5)
    producer.s.sendall(enc(["EVAL", PUSH, 1, "jobs"]))
    time.sleep(1.5 if is_control else 0.1)
    for backup in backups:
        backup.send_signal(signal.SIGSTOP)
    time.sleep(1.2)
    for backup in backups:
        backup.send_signal(signal.SIGCONT)
    pushed = producer.read()
    time.sleep(0.5)
    if pushed is not None or isinstance(pushed := producer("RPUSH", "jobs", *range(WORKERS)), Err):
        raise NoScene(pushed)
    replies = [worker.read() for worker in workers]
    seen = collections.Counter(reply.split()[0] if isinstance(reply, Err) else "a job" for reply in replies)
    return "NOREPLICAS" in seen, f"the workers got {dict(seen)}"


main(scene)
