# case: B616 mended
# case: B659 mended -- bcast
# case: B659 mended -- bcast renewed
"""While a slow script has reserved every key, clients' caches keep keys that have expired.

A key is invalidated when it is deleted, and such a script holds the sweep back as it does any writer. Reads on every
node answer nil meanwhile, and a cache goes on answering with the value. A key with a later deadline must stay cached.

With `bcast` the caches track with `BCAST`. With `renewed` the key's deadline was first an earlier one, at which the
expiry index still lists it. With `control` there is no script.

usage: cache_keeps_unswept_key.py ABREAST [bcast] [renewed] [control]
"""

import select
import sys
import time

from clients_rig import Resp3
from cluster import Cluster, enc
from scenes import NoScene, main

# Its first run is short, and finds that it needs every key. The second lasts until it is killed.
SLOW = """
redis.call('set', 'count', redis.call('dbsize'))
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() < tonumber(ARGV[1]) and tonumber(ARGV[1]) or math.huge
while now() < stop do for _ = 1, 100000 do end end
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    client, slow, writer = (cluster.conn(primary) for _ in range(3))
    is_renewed = "renewed" in sys.argv[2:]
    writes = [("SET", "token", 1, "PX", 3400), ("EXPIRE", "token", 4)] if is_renewed else [("SET", "token", 1, "EX", 4)]
    client.pipe([*writes, ("SET", "album", 1, "EX", 600), ("WAIT", 2, 1000)])
    expires, caches = time.monotonic() + 4, []
    for node in range(3):
        for keys in ["token"], ["album", "token"]:
            caches.append(cache := Resp3(7000 + node))
            cache("CLIENT", "TRACKING", "ON", *(["BCAST", "PREFIX", "token"] if "bcast" in sys.argv[2:] else []))
            assert all(cache("MGET", *keys))
    if not is_control:
        slow.s.sendall(enc(["EVAL", SLOW, 0, time.time() + 1]))
    time.sleep(expires - time.monotonic())
    writer.s.sendall(enc(["SET", "other", 1]))
    time.sleep(3)
    for cache in caches:
        cache.listen(0.05)
    if client("GET", "token") is not None or bool(select.select([writer.s], [], [], 0)[0]) != is_control:
        raise NoScene("the script has not held writers back past the key's deadline")
    told = [cache.pushes for cache in caches]
    return told != [[[b"invalidate", [b"token"]]]] * len(caches), f"3 s after the deadline the caches had got {told}"


main(scene)
