#!/usr/bin/env python3
# case: B302 mended
"""A client caches two keys from the primary, with redis-py as in docs/use/features.md. The primary is cut off from
the other nodes and from etcd, and somebody's write to one of those keys reaches it just then. A new primary changes the
other key.

The promise: "A node that can no longer show that it is fresh invalidates everything, within about 0.1 s." So a few
seconds later the client must get the new value or an error, and not the old value from its cache. Needs redis-py.

usage: cut_off_primary_keeps_caches.py ABREAST [control]   (control: the write in flight is to a key that nobody has
cached)
"""

import sys
import time

import redis
from redis.cache import CacheConfig

from clients_rig import Network, no_scene
from cluster import enc

nodes = Network(sys.argv[1], 17300)
old = nodes.ready()
writer = nodes.conn(old)
writer("MSET", "visibility", "public", "views", 0)
time.sleep(0.5)
client = redis.Redis(port=nodes.base + old, protocol=3, cache_config=CacheConfig())
if [client.get("visibility"), client.get("views")] != [b"public", b"0"]:
    no_scene("the keys were not read")

nodes.cut(old)
writer.s.sendall(enc(["INCR", "uncached" if "control" in sys.argv else "views"]))
nodes.write_elsewhere(old, "SET", "visibility", "private")
acknowledged, stale_for = time.monotonic(), 0.0

try:
    while client.get("visibility") == b"public" and time.monotonic() - acknowledged < 45:
        stale_for = time.monotonic() - acknowledged
        time.sleep(0.1)
except redis.RedisError as error:
    print("the client is then told:", error)
print("the old primary answers a read with:", nodes.conn(old)("GET", "visibility"))
print(f"the cache gave the old value until {stale_for:.1f} s after the write was acknowledged (45 s were watched)")
sys.exit(int(stale_for > 4))
