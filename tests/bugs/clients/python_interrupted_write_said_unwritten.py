#!/usr/bin/env python3
# case: B343 mended
"""A block's `execute` is interrupted by an exception from a signal handler, as with a task's time limit or Ctrl-C,
while the primary is paused for a moment. The write then commits. The application calls the same block's `execute` again
while the nodes are down, and the nodes come back.

The promise (clients/python/README.md): `abreast.Unavailable` means that nothing was written. Needs redis-py.

usage: python_interrupted_write_said_unwritten.py ABREAST [control]   (control: the first call ends by the package's own
timeout)
"""

import signal
import sys
import time
from typing import Any

import abreast
from clients_rig import no_scene
from cluster import Cluster


class TimeLimit(Exception):
    pass


def interrupt(*_: Any) -> None:
    raise TimeLimit


nodes = Cluster(sys.argv[1], 17300)
primary = nodes.ready()
store = abreast.Cluster([f"127.0.0.1:{nodes.base + i}" for i in range(3)], timeout=0.1, socket_timeout=0.15)
store.session().set("balance", 100)
block = store.session().block().decrby("balance", 30)

nodes.p[primary].send_signal(signal.SIGSTOP)
time.sleep(0.02)
if "control" not in sys.argv:
    signal.signal(signal.SIGALRM, interrupt)
    signal.setitimer(signal.ITIMER_REAL, 0.05)
try:
    block.execute()
    no_scene("the first call was answered")
except (TimeLimit, abreast.UncertainWrite):
    nodes.p[primary].send_signal(signal.SIGCONT)
time.sleep(1)

for i in range(3):
    nodes.kill(i)
try:
    block.execute()
    no_scene("the second call was answered")
except Exception as error:
    told = error
for i in range(3):
    nodes.start(i)
if (balance := nodes.conn(nodes.ready())("GET", "balance")) != b"70":
    no_scene(f"the interrupted write did not run: {balance}")
print(f"the caller was told {type(told).__name__}, and the balance went from 100 to 70")
sys.exit(int(isinstance(told, abreast.Unavailable)))
