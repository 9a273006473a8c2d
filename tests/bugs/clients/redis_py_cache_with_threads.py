# case: B702 mended -- control
"""No fault at all. Threads share the client of docs/use/features.md's example, and get values that are seconds old.

On a hit, redis-py drains the connection that cached the entry, even while another thread is using that. It does the
same against Redis. Needs redis-py.

With `control` each thread has a client of its own, as that page says. The fault is the library's, so that is the case.

usage: redis_py_cache_with_threads.py ABREAST [control]
"""

import contextlib
import random
import threading
import time

import redis
from redis.cache import CacheConfig

from cluster import Cluster
from scenes import NoScene, main

KEYS, CLIENTS, THREADS, SECONDS = 40, 16, 2, 35
# A backup may lag by 2 s, and a cache by 0.1 s more.
MOST_AGE = 2.5


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    writer, port = cluster.conn(primary), 7000 + (primary + 1) % 3
    written: dict[tuple[str, int], float] = {}
    ages = [0.0]

    def connect() -> redis.Redis:
        return redis.Redis(port=port, protocol=3, cache_config=CacheConfig())

    def read(client: redis.Redis) -> None:
        while True:
            key, began = f"album:{random.randrange(KEYS)}", time.monotonic()
            with contextlib.suppress(redis.RedisError):
                value = int(client.get(key) or 0)
                ages.append(began - written.get((key, value + 1), began))
            time.sleep(0.005)

    for shared in [connect() for _ in range(CLIENTS)] * THREADS:
        threading.Thread(target=read, args=[connect() if is_control else shared], daemon=True).start()
    end = time.monotonic() + SECONDS
    while time.monotonic() < end and max(ages) < MOST_AGE:
        key = f"album:{random.randrange(KEYS)}"
        value = writer("INCR", key)
        written[key, value] = time.monotonic()
        time.sleep(0.02)
    if len(ages) < 100:
        raise NoScene("hardly any read was answered")
    return max(ages) >= MOST_AGE, f"of {len(ages)} reads, the worst was {max(ages):.1f} s out of date"


main(scene)
