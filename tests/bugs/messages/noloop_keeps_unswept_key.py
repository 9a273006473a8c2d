# case: B681 mended
"""A cache keeps an expired key whose deletion is put off, if the node has not noted the key's present deadline.

With NOLOOP, an entry in the tracking table outlasts its client's own write, and keeps the deadline of the first read.
Nor is a deadline noted if a read of several keys follows its write closely, or if a blocked read is woken.
A slow script then holds the sweep back. A key whose deadline its client has taken away must stay cached.

With `control` there is no script.

usage: noloop_keeps_unswept_key.py ABREAST [control]
"""

import select
import time
from typing import Any

from clients_rig import Resp3
from cluster import Cluster, enc
from operator_rig import wait_for
from scenes import NoScene, main

# Its first run is short, and finds that it needs every key. The second lasts until it is killed.
SLOW = """
redis.call('set', 'count', redis.call('dbsize'))
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() < tonumber(ARGV[1]) and tonumber(ARGV[1]) or math.huge
while now() < stop do for _ = 1, 100000 do end end
"""
LONG = "long" * 200


def pipelines(deadline: int) -> dict[str, list[tuple[Any, ...]]]:
    """What each cache sends, by the key that it must be told of."""

    def own_write(key: str) -> list[tuple[Any, ...]]:
        return [("GET", key), ("SET", key, 1, "PXAT", deadline)]

    return {
        "reread": [*own_write("reread"), ("GET", "reread")],
        "written": own_write("written"),
        LONG: own_write(LONG),
        "elsewhere": [("SELECT", 3), *own_write("elsewhere")],
        "hastened": [("SET", "hastened", 1, "EX", 600), ("GET", "hastened"), ("PEXPIREAT", "hastened", deadline)],
        "block": [("MULTI",), *own_write("block"), ("EXEC",)],
        "several": [("SET", "several", 1, "PXAT", deadline), ("MGET", "several", "none")],
        "kept": [("SET", "kept", 1, "PXAT", deadline), ("GET", "kept"), ("PERSIST", "kept")],
    }


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    client, slow, writer = (cluster.conn(primary) for _ in range(3))
    caches = {key: Resp3(7000 + primary) for key in [*pipelines(0), "woken"]}
    for cache in caches.values():
        cache("CLIENT", "TRACKING", "ON", "NOLOOP")
    caches["woken"].socket.sendall(enc(["XREAD", "BLOCK", 0, "STREAMS", "woken", 0]))
    if not wait_for(lambda: b"blocked_clients:1" in client("INFO", "clients"), 20):
        raise NoScene("the read has not blocked")
    expires = time.time() + 6
    deadline = int(expires * 1000)
    client.pipe([("MULTI",), ("XADD", "woken", "*", "a", 1), ("PEXPIREAT", "woken", deadline), ("EXEC",)])
    assert caches["woken"].reply()
    caches["woken"].pushes.clear()
    for key, requests in pipelines(deadline).items():
        caches[key].socket.sendall(b"".join(map(enc, requests)))
        for _ in requests:
            caches[key].reply()
    caches["kept"].listen(0.5)
    caches["kept"].pushes.clear()
    if time.time() > expires - 2:
        raise NoScene("the caches were filled too late")
    if not is_control:
        slow.s.sendall(enc(["EVAL", SLOW, 0, time.time() + 1]))
    time.sleep(expires - time.time())
    writer.s.sendall(enc(["SET", "other", 1]))

    def wrong() -> list[str]:
        for cache in caches.values():
            cache.listen(0.02)
        told = {key: [b"invalidate", [key.encode()]] in cache.pushes for key, cache in caches.items()}
        return [key[:12] for key in caches if told[key] == (key == "kept")]

    time.sleep(2)
    wait_for(lambda: not wrong(), 5)
    if client("GET", "written") is not None or bool(select.select([writer.s], [], [], 0)[0]) != is_control:
        raise NoScene("the script has not held writers back past the keys' deadline")
    keys = wrong()
    return bool(
        keys
    ), f"{time.time() - expires:.1f} s after the deadline, these were told wrongly or not at all: {keys}"


main(scene)
