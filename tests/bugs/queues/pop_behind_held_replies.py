# case: B640 mended alone
"""A pop that waits behind 32 KiB of replies which await their commit takes a job for a worker that has long closed.

limits.md: the node "stops at a blocking pop if that, or a request before it, is held up for 0.5 s" once the client has
closed. Ten workers each send a write, a `GET` of 40 KB and `BLPOP`, while both backups pause for a second, and close.
The pop does not start before those replies have gone, and they wait for the commit. But B603's fix takes every
`Pause::Output` for a wait for the client, and does not time it. So the pops run when the backups wake.

With `control` the workers stay, and get their jobs.

usage: pop_behind_held_replies.py ABREAST [control]
"""

import signal
import time

from cluster import Cluster, enc
from scenes import NoScene, main

WORKERS, JOBS = 10, 100


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    producer, *workers = (cluster.conn(primary) for _ in range(1 + WORKERS))
    backups = [process for node, process in cluster.p.items() if node != primary]
    producer.pipe([["SET", "settings", bytes(40_000)], ["RPUSH", "jobs", *range(JOBS)]])
    for backup in backups:
        backup.send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    for worker in workers:
        worker.s.sendall(enc(["INCR", "done"]) + enc(["GET", "settings"]) + enc(["BLPOP", "jobs", 1]))
        if not is_control:
            worker.f.close()
            worker.s.close()
    time.sleep(0.15)
    producer.s.sendall(enc(["RPUSH", "jobs", "last"]))
    time.sleep(0.65)
    for backup in backups:
        backup.send_signal(signal.SIGCONT)
    if (length := producer.read()) != JOBS + 1:
        raise NoScene(f"the pops were not held up: {length}")
    received = sum(worker.read() and worker.read() and worker.read()[0] == b"jobs" for worker in workers if is_control)
    time.sleep(1)
    lost = length - received - producer("LLEN", "jobs")
    return lost, f"{lost} jobs were popped for workers that had closed 0.8 s before"


main(scene)
