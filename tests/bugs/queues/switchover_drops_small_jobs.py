# case: B487 mended
"""A switchover still destroys the replies of a worker that never stops reading, if its jobs are small.

Usage: script ABREAST [control]

As in switchover_drops_sent_replies.py, a worker reads a job, works on it for 0.1 s, and sends one more `LPOP`. But
its jobs have 400 bytes, with 1,000 in flight, and its socket has the default options. Its kernel opens the TCP window
again only when tens of KiB have been read, which takes over 10 s. The old primary takes that for a client that reads
nothing, and closes. The worker's next request draws a reset, and the jobs that were still on their way are lost.

To save time, the worker stops pausing 15 s after the switchover. In the control, it sends no more pops.
"""

import contextlib
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, enc
from scenes import NoScene, main

JOBS, JOB_BYTES, IN_FLIGHT, BEFORE_SWITCHOVER, SLOW_JOBS = 2000, 400, 1000, 10, 160


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    if cluster.conn(primary)("RPUSH", "jobs", *[b"j" * JOB_BYTES] * JOBS) != JOBS:
        raise NoScene("the jobs were refused")
    worker, pop, taken, switchover = cluster.conn(primary), enc(["LPOP", "jobs"]), 0, None
    worker.s.sendall(pop * IN_FLIGHT)
    with ThreadPoolExecutor() as operator, contextlib.suppress(ConnectionError, ValueError):
        while (reply := worker.read()) is not None:
            taken += isinstance(reply, bytes) and len(reply) == JOB_BYTES
            if taken < SLOW_JOBS:
                time.sleep(0.1)
            if taken == BEFORE_SWITCHOVER and switchover is None:
                switchover = operator.submit(cluster.cli, "switchover", primary)
            if switchover is None or not is_control:
                with contextlib.suppress(ConnectionError):
                    worker.s.sendall(pop)
    if switchover is None or switchover.result()[0] != 0:
        raise NoScene("there was no switchover")
    popped = JOBS - cluster.conn(cluster.ready())("LLEN", "jobs")
    return popped != taken, f"{popped} jobs left the list, and the worker got {taken}"


main(scene)
