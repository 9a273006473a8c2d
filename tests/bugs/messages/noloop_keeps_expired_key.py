#!/usr/bin/env python3
# case: B466 mended
"""A client with `CLIENT TRACKING ON BCAST NOLOOP` caches sessions that somebody else has made, with a time to live.
Just after one has expired, the client runs a block that only looks at it: `EXISTS session; INCR visits`. It never
writes a session.

The promise (docs/use/features.md): "A key is invalidated when the primary deletes it, usually within a second of its
deadline." `NOLOOP` only spares a client the news of its own changes. Redis 7.0 and 8 send this invalidation.

usage: noloop_keeps_expired_key.py ABREAST [control]   (control: another connection runs the block)
"""

import sys
import time

from clients_rig import Resp3, no_scene
from cluster import Cluster

nodes = Cluster(sys.argv[1], 17300)
port = nodes.base + nodes.ready()
cache, other = Resp3(port), Resp3(port)
cache("CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", "session:", "NOLOOP")
cached = {}
for n in range(10):
    key = b"session:%d" % n
    other("SET", key, "signed in", "PX", 300)
    cache.listen(0.1)
    if cache("GET", key) == b"signed in":
        cached[key] = len(cache.pushes)
    time.sleep(max(0, other("PTTL", key) + 1) / 1000)
    for command in (["MULTI"], ["EXISTS", key.decode()], ["INCR", "visits"], ["EXEC"]):
        (other if "control" in sys.argv else cache)(*command)
if not cached:
    no_scene("no session was read in time")
cache.listen(5)
kept = [key for key, seen in cached.items() if not any(it[1] is None or key in it[1] for it in cache.pushes[seen:])]
print(f"5 s after they expired, {len(kept)} of {len(cached)} cached sessions have had no invalidation")
sys.exit(int(bool(kept)))
