#!/usr/bin/env python3
# case: B346 mended
"""A process has a `Cluster` that one of its threads is using, and forks workers, as multiprocessing, RQ and Celery do.
One worker is forked during an outage. The cluster comes back whole, and the worker then writes.

The promise (clients/python/README.md): "A node that refuses, or is gone, is passed over, so a failover is only a
pause", and `Unavailable` means "try later". The package provides for forks (once.py). Needs redis-py.

usage: python_fork_never_finds_primary.py ABREAST [control]   (control: the thread has ended before the forks)
"""

import contextlib
import os
import signal
import sys
import threading
import time
from typing import Any

import abreast
from clients_rig import no_scene
from cluster import Cluster

nodes = Cluster(sys.argv[1], 17300)
old = nodes.ready()
store = abreast.Cluster([f"127.0.0.1:{nodes.base + i}" for i in range(3)], timeout=3, socket_timeout=1)
stop = threading.Event()


def heartbeat() -> None:
    while not stop.wait(0.05):
        with contextlib.suppress(abreast.Unavailable, abreast.UncertainWrite):
            store.session().set("heartbeat", 1)


def fork_worker(go: Any) -> Any:
    """It exits with 1 if three writes in turn fail."""
    if pid := os.fork():
        return pid
    os.read(go, 1)
    for _ in range(3):
        with contextlib.suppress(abreast.Unavailable):
            store.session().incr("jobs")
            os._exit(0)
    os._exit(1)


thread = threading.Thread(target=heartbeat, daemon=True)
thread.start()
time.sleep(0.5)
# One machine goes silent, and then the primary dies.
silent = nodes.p[(old + 1) % 3]
silent.send_signal(signal.SIGSTOP)
nodes.kill(old)
time.sleep(6)
if "control" in sys.argv:
    stop.set()
    thread.join()
go, start = os.pipe()
workers = []
for _ in range(10):
    workers.append(fork_worker(go))
    time.sleep(0.23)

silent.send_signal(signal.SIGCONT)
nodes.start(old)
is_back = nodes.ready() is not None
os.write(start, bytes(len(workers)))
stuck = sum(os.waitpid(pid, 0)[1] != 0 for pid in workers)
if not is_back:
    no_scene("the cluster did not come back")
store.session().incr("jobs")
print(f"on a healthy cluster the parent writes, and {stuck} of {len(workers)} workers get only Unavailable")
sys.exit(int(stuck > 0))
