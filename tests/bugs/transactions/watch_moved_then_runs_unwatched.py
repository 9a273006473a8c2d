#!/usr/bin/env python3
# case: B285 mended
"""On the cluster port, a backup refuses a WATCH with MOVED. The watched key is changed, the backup is promoted, and the
connection's transaction follows.

The promise (docs/use/clients.md, Errors): "After a refused WATCH, the connection's next transaction gets EXECABORT,
unless you first send UNWATCH or repeat that WATCH successfully."

usage: watch_moved_then_runs_unwatched.py ABREAST [control]   (control: the connection has sent READONLY, so the WATCH
is taken)
"""

import sys

from clients_rig import Network, no_scene
from cluster import Conn

nodes = Network(sys.argv[1], 17300)
old = nodes.ready()
new = (old + 1) % 3
client = Conn(nodes.base + 30 + new)
if "control" in sys.argv:
    client("READONLY")
watched = client("WATCH", "seat")
nodes.conn(old)("SET", "seat", "ann")
nodes.cli("switchover", old, "--to", f"n{new}")
if nodes.ready() != new:
    no_scene("the role did not move")
ran = client.pipe([["MULTI"], ["SET", "seat", "bob"], ["EXEC"]])[-1]
print(f"WATCH got {watched!r}, the key was changed, and EXEC got {ran!r}")
sys.exit(int(ran == ["OK"]))
