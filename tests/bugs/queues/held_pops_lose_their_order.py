# case: B475 mended alone
"""Blocking pops that come during a lapse of the lease join their queue in a random order.

Usage: script ABREAST [control]

Both backups stall for about a second, so the primary's lease lapses. Meanwhile eight workers send `BLPOP jobs 0`,
50 ms apart. A second after the stall, eight jobs are pushed. The workers must be served in order of arrival.

In the control, nothing stalls.
"""

import signal
import time

from cluster import Cluster, enc
from scenes import NoScene, main

WORKERS = 8


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    stalled = [cluster.p[i] for i in range(3) if i != primary and not is_control]
    workers = [cluster.conn(primary) for _ in range(WORKERS)]
    for backup in stalled:
        backup.send_signal(signal.SIGSTOP)
    time.sleep(0.6)
    for worker in workers:
        worker.s.sendall(enc(["BLPOP", "jobs", 0]))
        time.sleep(0.05)
    for backup in stalled:
        backup.send_signal(signal.SIGCONT)
    time.sleep(1)
    if (pushed := cluster.conn(primary)("RPUSH", "jobs", *range(WORKERS))) != WORKERS:
        raise NoScene(pushed)
    replies = [worker.read() for worker in workers]
    jobs = [int(reply[1]) for reply in replies if isinstance(reply, list)]
    return jobs != sorted(jobs), f"in order of arrival, the workers that were not refused got the jobs {jobs}"


main(scene)
