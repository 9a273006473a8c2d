#!/usr/bin/env python3
# case: B270 mended
"""A block with SELECT is sent again under ONCE on a new connection. SELECT is answered OK, so the next write must go to
that database. usage: once_repeat_skips_select.py ABREAST [control]   (exit 1: the bug shows; `control` sends the block
only once)"""

import sys

from cluster import Cluster, Err

cl = Cluster(sys.argv[1], 17200)
p = cl.ready()
for _ in range(1 if "control" in sys.argv else 2):
    c = cl.conn(p)
    reply = c.pipe([["MULTI"], ["SELECT", 3], ["INCR", "likes"], ["ONCE", "app", 1, "EXEC"]])[-1]
    if isinstance(reply, Err):
        print("refused:", reply)
        sys.exit(0)
assert reply == ["OK", 1] and cl.conn(p)("SET", "album", "of database 0") == "OK"
assert c("SET", "album", "of database 3") == "OK"
kept = cl.conn(p)("GET", "album")
print("database 0 has the album", kept.decode())
sys.exit(kept != b"of database 0")
