# case: B435 mended
"""At every switchover, the Python package's waiting `blpop` and `xreadgroup` raise `ResponseError: UNBLOCKED`.

Two workers wait for jobs. The operator runs `abreast switchover`, and a job for each is then sent
to the new primary. Neither gets it: both calls have raised the error for which the README says "Mend the command". The
same happens when the primary is stopped with SIGTERM, or paused for 3 s. Only after SIGKILL do they move.

Promises (README): "A node that refuses, or is gone, is passed over, so a failover is only a pause", and a blocking
command "waits for as long as it says".

usage: python_blocking_pop_fails_at_switchover.py ABREAST [control]   (control: the primary is killed instead)
"""

import time
from concurrent.futures import ThreadPoolExecutor

import abreast
from clocks_rig import judge, wait_until
from cluster import Cluster


def shows(binary: str, is_control: bool) -> object:
    nodes = Cluster(binary, 7000)
    primary = nodes.ready()
    cluster = abreast.Cluster([f"127.0.0.1:{7000 + i}" for i in range(3)])
    cluster.session().xgroup_create("stream", "workers", "$", mkstream=True)
    time.sleep(2)
    with ThreadPoolExecutor() as pool:
        calls = [
            pool.submit(cluster.session().blpop, "list", 30),
            pool.submit(cluster.session().xreadgroup, "workers", "one", {"stream": ">"}, block=30_000),
        ]
        wait_until(lambda: b"blocked_clients:2" in nodes.conn(primary)("INFO", "clients"))
        if is_control:
            nodes.kill(primary)
        else:
            assert nodes.cli("switchover", primary)[0] == 0
        cluster.session().block().rpush("list", "job").xadd("stream", {"a": "job"}).execute()
    for call in calls:
        print(call.exception() or call.result())
    return any(call.exception() or not call.result().value for call in calls)


judge(shows)
