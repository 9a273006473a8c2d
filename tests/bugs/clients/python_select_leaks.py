#!/usr/bin/env python3
# case: B279 mended
"""One session's block has SELECT. Another session's write must still go to database 0. Needs redis-py.
usage: python_select_leaks.py ABREAST [control]   (exit 1: the bug shows; `control` selects database 0)"""

import sys

import abreast
from cluster import Cluster

cl = Cluster(sys.argv[1], 17200)
p = cl.ready()
store = abreast.Cluster([f"127.0.0.1:{cl.base + i}" for i in range(3)])
try:
    store.session().block().select(0 if "control" in sys.argv else 1).set("draft", 1).execute()
except Exception as error:
    print("refused:", repr(error))
store.session().set("album", "saved")
found = cl.conn(p)("GET", "album")
print("another session's acknowledged write reads back as", found)
sys.exit(found != b"saved")
