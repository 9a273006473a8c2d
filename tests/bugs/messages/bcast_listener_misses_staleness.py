#!/usr/bin/env python3
# case: B303 mended
"""An application has one connection that listens with `CLIENT TRACKING ON BCAST`, and reads on other connections to the
same node, which is how BCAST is used with a pool. The node is cut off from the others and from etcd, and the key is
then changed.

The promise (docs/use/features.md): "A node that can no longer show that it is fresh invalidates everything, within
about 0.1 s." So the listener must get an invalidation, or be closed, or have its PING refused.

usage: bcast_listener_misses_staleness.py ABREAST [control] [primary]
control: the listener makes the read itself. primary: the node is the primary, and not a backup.
"""

import sys
import time

from clients_rig import Network, Resp3, no_scene

nodes = Network(sys.argv[1], 17300)
primary = nodes.ready()
node = primary if "primary" in sys.argv else (primary + 1) % 3
nodes.conn(primary)("SET", "album:1", "public")
time.sleep(0.5)
listener = Resp3(nodes.base + node)
reader = listener if "control" in sys.argv else Resp3(nodes.base + node)
if listener("CLIENT", "TRACKING", "ON", "BCAST", "PREFIX", "album:") != "OK" or reader("GET", "album:1") != b"public":
    no_scene("the key was not read")

nodes.cut(node)
nodes.write_elsewhere(node, "SET", "album:1", "private")
acknowledged = time.monotonic()
try:
    while listener("PING") == "PONG" and not listener.pushes:
        if time.monotonic() - acknowledged > 15:
            refusal = nodes.conn(node)("GET", "album:1")
            print(
                "15 s after the write the listener has had no invalidation and still gets PONG, "
                f"while the node answers reads with {refusal!r}"
            )
            sys.exit(1)
        time.sleep(0.1)
except OSError as error:
    listener.pushes.append(error)
print(f"the listener was told after {time.monotonic() - acknowledged:.1f} s: {listener.pushes}")
