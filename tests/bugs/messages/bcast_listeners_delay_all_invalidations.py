#!/usr/bin/env python3
# case: B304 mended
"""No fault at all. Twenty BCAST listeners on a backup read steadily, at about two thirds of the rate at which keys are
written. Another client of that backup uses redis-py's cache, as in docs/use/features.md, for one key that changes now
and then.

The promises: "an invalidation comes a moment after its write is readable"; "a client's cache is at most [0.1 s] staler
than a read from the node could be", which is 2 s; "a client that is too far behind is disconnected". Needs redis-py.

usage: bcast_listeners_delay_all_invalidations.py ABREAST [control|many]
control: the listeners read as fast as they can. many: so do they, but there are 800, and twice the writes.
"""

import atexit
import contextlib
import itertools
import os
import select
import signal
import sys
import time
from collections.abc import Callable
from typing import Any

import redis
from redis.cache import CacheConfig

from clients_rig import Resp3
from cluster import Cluster

LISTENERS, KEYS_A_SECOND, NAME_BYTES = (800, 100_000, 40) if "many" in sys.argv else (20, 50_000, 160)
BYTES_A_READ = 50_000 if len(sys.argv) == 2 else 1 << 20

nodes = Cluster(sys.argv[1], 17300, memory="256MiB", oom_mib=2048)
primary = nodes.ready()
backup = (primary + 1) % 3


def in_background(work: Callable[[], Any]) -> Any:
    if pid := os.fork():
        return atexit.register(os.kill, pid, signal.SIGKILL)
    try:
        work()
    finally:
        os._exit(0)


def listen() -> None:
    listeners = [Resp3(nodes.base + backup) for _ in range(LISTENERS)]
    sockets = [it.socket for it in listeners if it("CLIENT", "TRACKING", "ON", "BCAST") == "OK"]
    while sockets:
        for ready in select.select(sockets, [], [])[0]:
            with contextlib.suppress(OSError):
                if ready.recv(BYTES_A_READ):
                    continue
            sockets.remove(ready)
        time.sleep(0.01)


def write() -> None:
    writer, began = nodes.conn(primary), time.monotonic()
    for done in itertools.count(0, 500):
        writer("MSET", *(word for i in range(500) for word in (str((done + i) % 50_000).zfill(NAME_BYTES), done)))
        time.sleep(max(0, began + done / KEYS_A_SECOND - time.monotonic()))


in_background(listen)
time.sleep(2)
in_background(write)
cached = redis.Redis(port=nodes.base + backup, protocol=3, cache_config=CacheConfig())
writer, reader, worst, end = nodes.conn(primary), nodes.conn(backup), 0.0, time.monotonic() + 50
while time.monotonic() < end and worst < 10:
    time.sleep(0.3)
    with contextlib.suppress(redis.RedisError):
        cached.get("price")
        price = b"%d" % writer("INCR", "price")
        while reader("GET", "price") != price:
            time.sleep(0.005)
        readable = time.monotonic()
        while cached.get("price") != price and worst < 10:
            worst = max(worst, time.monotonic() - readable)
            time.sleep(0.005)
print(
    f"the cache gave an old value for up to {worst:.1f} s after its own node showed the new one (the scene ends "
    "at 10 s)"
)
sys.exit(int(worst > 4))
