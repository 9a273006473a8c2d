# case: B474 mended alone
"""A `BLPOP` that is held through a lapse of the lease takes a job for a worker that has long closed.

Usage: script ABREAST [control]

Both backups stall for about a second, so the primary's lease lapses. Meanwhile 20 workers send `BLPOP jobs 0`
to the empty list, get no answer, and close their connections. 0.3 s later the backups go on, and a producer,
which has been trying again every millisecond, pushes 20 jobs. Nobody is waiting, so the list must hold all 20.

In the control, the workers send their commands just before the stall, and close at the same moment.
"""

import signal
import time

from cluster import Cluster, Err, enc
from scenes import NoScene, main

JOBS = 20
ROUNDS = 4


def lost_jobs(cluster: Cluster, key: str, is_control: bool) -> int | None:
    primary = cluster.ready()
    backups = [cluster.p[i] for i in range(3) if i != primary]
    producer = cluster.conn(primary)
    workers = [cluster.conn(primary) for _ in range(JOBS)]
    for worker in workers if is_control else []:
        worker.s.sendall(enc(["BLPOP", key, 0]))
    for backup in backups:
        backup.send_signal(signal.SIGSTOP)
    time.sleep(0.6)
    for worker in [] if is_control else workers:
        worker.s.sendall(enc(["BLPOP", key, 0]))
    time.sleep(0.1)
    for worker in workers:
        worker.f.close()
        worker.s.close()
    time.sleep(0.3)
    for backup in backups:
        backup.send_signal(signal.SIGCONT)
    for _ in range(3000):
        if not isinstance(producer("RPUSH", key, *range(JOBS)), Err):
            time.sleep(0.3)
            return JOBS - int(producer("LLEN", key))
        time.sleep(0.001)
    return None


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7000)
    rounds = [lost_jobs(cluster, f"jobs{n}", is_control) for n in range(ROUNDS)]
    lost = [count for count in rounds if count is not None]
    if not lost:
        raise NoScene("the primary never got its lease back")
    return any(lost), f"of {JOBS} jobs that were pushed after every worker had closed, the rounds lost {lost}"


main(scene)
