#!/usr/bin/env python3
# case: B467 mended
# case: B467 mended -- redirect
# case: B467 mended -- unsent
"""An application's threads share one connection to a backup, with a client-side cache, as in Lettuce, rueidis and
node-redis. One thread sends a read-only script that takes several seconds. Meanwhile somebody changes a key that the
application has cached, and the backup shows the new value to every other client.

The promise (docs/use/features.md): "an invalidation comes a moment after its write is readable", and "a client's
cache is at most that much [0.1 s] staler than a read from the node could be [2 s]".

usage: slow_request_holds_invalidations.py ABREAST [redirect] [unsent] [control]
  redirect: another connection reads the key, and has its invalidations sent to this one
  unsent: the script follows a read of 40 MiB, whose reply the socket cannot take at once
  control: another connection sends the script
"""

import sys
import time

from clients_rig import Push, Resp3, no_scene
from cluster import Cluster, enc

SCRIPT = "local x = 0 for i = 1, tonumber(ARGV[1]) do x = x + 1 end return x"

nodes = Cluster(sys.argv[1], 17300)
primary = nodes.ready()
port = nodes.base + (primary + 1) % 3
writer, cache, other = nodes.conn(primary), Resp3(port, 50), Resp3(port, 50)
writer("SET", "album:1", "public")
began = time.monotonic()
other("EVAL_RO", SCRIPT, 0, 10**8)
rounds = int(10**8 * 10 / (time.monotonic() - began))
tracked, options = (Resp3(port), ["REDIRECT", cache("CLIENT", "ID")]) if "redirect" in sys.argv else (cache, [])
if tracked("CLIENT", "TRACKING", "ON", *options) != "OK" or tracked("GET", "album:1") != b"public":
    no_scene("the key was not read")

picture = b"p" * (40 << 20 if "unsent" in sys.argv else 1)
writer("SET", "picture", picture)
while not other("EXISTS", "picture"):
    time.sleep(0.01)
sender = other if "control" in sys.argv else cache
sender.socket.sendall(enc(["GET", "picture"]) + enc(["EVAL_RO", SCRIPT, 0, rounds]))
time.sleep(0.3)
writer("SET", "album:1", "private")
reader = Resp3(port)
while reader("GET", "album:1") != b"private":
    time.sleep(0.01)
readable = time.monotonic()
while not isinstance(reply := cache.read(), Push):
    if reply not in (picture, rounds):
        sys.exit("a reply is garbled")
late = time.monotonic() - readable
print(f"the invalidation came {late:.2f} s after the same node had shown the new value")
sys.exit(int(late > 3))
