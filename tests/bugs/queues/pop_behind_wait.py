# case: B603 mended
# case: B603 mended -- at
"""A blocking pop takes a job for a worker that closed seconds before, if a `WAIT` ahead of it was what held it up.

limits.md: "A blocking pop counts as waiting if it, or a request before it, is held up for 0.5 s", and B574 says that
one rule covers every kind of wait. One backup is down. Each worker sends the end of its last job, `WAIT 2 3000` and
its next `BLPOP` together. It gets no answer, and closes. When the `WAIT` ends, 2 s later, a job is popped for it.

usage: pop_behind_wait.py ABREAST [control] [at] [ttl]
  control: the workers send no `WAIT`, so the pop itself waits.
  at: they send `AT position 3000 GET` for a position that has yet to come, and no node is down.
  ttl: they send `SET heartbeat 1 EX 30`, whose check of the clock waits for two backups that pause for 1.5 s.
"""

import select
import signal
import sys
import time

from cluster import Cluster, enc
from scenes import NoScene, main

WORKERS, JOBS = 10, 100


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 25100)
    primary = cluster.ready()
    ahead: list[list[object]] = [["SADD", "done", "last"], ["WAIT", 2, 3000]]
    if "at" in sys.argv:
        ahead = [["AT", 10**12, 3000, "GET", "settings"]]
    elif "ttl" in sys.argv:
        ahead = [["SET", "heartbeat", 1, "EX", 30]]
    else:
        cluster.kill((primary + 1) % 3)
        time.sleep(2)
    producer, *workers = (cluster.conn(primary) for _ in range(1 + WORKERS))
    paused = [cluster.p[i] for i in range(3) if i != primary and "ttl" in sys.argv and not is_control]
    if paused:
        producer("RPUSH", "jobs", *range(JOBS))
    for backup in paused:
        backup.send_signal(signal.SIGSTOP)
    for worker in workers:
        worker.s.sendall(b"".join(map(enc, [*([] if is_control else ahead), ["BLPOP", "jobs", 30]])))
    time.sleep(0.05 if paused else 1)
    for worker in workers:
        # With no reply left unread, closing is no reset.
        if select.select([worker.s], [], [], 0)[0] and b"jobs" in worker.s.recv(1000):
            raise NoScene("a pop was not held back")
        worker.f.close()
        worker.s.close()
    time.sleep(1.5)
    for backup in paused:
        backup.send_signal(signal.SIGCONT)
    if not paused:
        producer("RPUSH", "jobs", *range(JOBS))
    time.sleep(2)
    lost = JOBS - cluster.conn(cluster.primary())("LLEN", "jobs")
    return lost > 0, f"{lost} jobs were popped for workers that had closed"


main(scene)
