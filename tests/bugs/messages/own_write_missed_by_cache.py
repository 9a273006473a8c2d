#!/usr/bin/env python3
# case: B301 mended
"""No fault at all. Eight processes use redis-py's cache on the primary, as in docs/use/features.md. Each sets a key
that only it writes, reads it back, and reads one of the others' keys.

The promise: "On the primary, without BCAST, a client's own write is followed at once by its invalidation." So `get`
after `set` must give what was set. Needs redis-py.

usage: own_write_missed_by_cache.py ABREAST [control]   (control: the nodes have one thread for clients, and not three)
"""

import multiprocessing
import random
import sys
import time
from typing import Any

import redis
from redis.cache import CacheConfig

from clients_rig import Network

CLIENTS = 8
nodes = Network(sys.argv[1], 17300, threads=1 if "control" in sys.argv else 3)
port = nodes.base + nodes.ready()


def set_and_get(me: Any) -> Any:
    client = redis.Redis(port=port, protocol=3, cache_config=CacheConfig())
    written, wrong, end = 0, [], time.monotonic() + 20
    while time.monotonic() < end:
        written += 1
        client.set(f"user:{me}", written)
        if (read := int(client.get(f"user:{me}"))) != written:
            wrong.append(f"set {written}, got {read}")
        client.get(f"user:{random.randrange(CLIENTS)}")
    return written, wrong


pool = multiprocessing.get_context("fork").Pool(CLIENTS)
results = pool.map(set_and_get, range(CLIENTS))
pool.close()
pool.join()
wrong = [case for _, cases in results for case in cases]
print(
    f"{len(wrong)} of {sum(count for count, _ in results)} reads missed the client's own acknowledged write", wrong[:2]
)
sys.exit(int(bool(wrong)))
