#!/usr/bin/env python3
# case: B465 mended
"""An application listens with `CLIENT TRACKING ON BCAST` on one backup, and spreads its reads over the backups. The
listener's node is cut off from the others, and 2 s later invalidates everything. The application empties its cache, and
fills it again from a healthy backup. Then the key is changed.

The promise (docs/use/features.md): "A node that can no longer show that it is fresh invalidates everything, within
about 0.1 s. So a client's cache is at most that much staler than a read from the node could be." So the listener must
get another invalidation, or be closed, or have its PING refused.

usage: bcast_listener_warned_only_once.py ABREAST [control]   (control: the cut ends before the key is changed)
"""

import sys
import time

from clients_rig import Network, Resp3, no_scene

nodes = Network(sys.argv[1], 17300)
primary = nodes.ready()
node, healthy = (primary + 1) % 3, (primary + 2) % 3
nodes.conn(primary)("SET", "album:1", "public")
time.sleep(0.5)
listener = Resp3(nodes.base + node)
listener("CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", "album:")
nodes.cut(node)
try:
    listener.listen(4)
    if not listener.pushes or nodes.conn(healthy)("GET", "album:1") != b"public":
        no_scene("the cache was not emptied and filled again")
    listener.pushes.clear()
    if "control" in sys.argv:
        nodes.heal(node)
    nodes.write_elsewhere(node, "SET", "album:1", "private")
    acknowledged = time.monotonic()
    while listener("PING") == "PONG" and not listener.pushes:
        if time.monotonic() - acknowledged > 15:
            print("15 s after the write the listener has had no invalidation, and still gets PONG")
            sys.exit(1)
        time.sleep(0.1)
except OSError as error:
    listener.pushes.append(error)
print(f"the listener was told: {listener.pushes}")
