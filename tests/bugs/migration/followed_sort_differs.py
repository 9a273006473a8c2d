#!/usr/bin/env python3
# case: B271 mended
"""A followed Redis runs SORT ... STORE and GEOSEARCHSTORE ... ANY. If the import exits with 0, the cluster must hold
what Redis does. Needs redis-server. usage: followed_sort_differs.py ABREAST [control]   (exit 1: the bug shows;
`control` runs them before the import)"""

import atexit
import subprocess
import sys
import time

from cluster import Cluster, Conn
from moving_rig import wait_for

cl = Cluster(sys.argv[1], 17200)
p = cl.ready()
words = ["redis-server", "--port", "17250", "--bind", "127.0.0.1", "--dir", cl.dir, "--repl-diskless-sync-delay", "0"]
atexit.register(subprocess.Popen(words, stdout=subprocess.DEVNULL).kill)
time.sleep(1)
source, c = Conn(17250), cl.conn(p)
for i in range(300):
    source.pipe(
        [
            ["RPUSH", "photos", f"p{i * 7 % 300}"],
            ["SET", f"title:p{i}", "ab"[i % 2]],
            ["GEOADD", "places", i % 20 / 10 - 1, i // 20 / 10 - 1, i],
        ]
    )


def derive() -> None:
    assert source("SORT", "photos", "BY", "title:*", "ALPHA", "LIMIT", 0, 20, "STORE", "page") == 20
    assert (
        source("GEOSEARCHSTORE", "near", "places", "FROMLONLAT", 0.1, 0.1, "BYRADIUS", 100, "km", "COUNT", 5, "ANY")
        == 5
    )


if "control" in sys.argv:
    derive()
follower = subprocess.Popen([cl.bin, "import", "redis://127.0.0.1:17250", f"127.0.0.1:{cl.base + p}", "--follow"])
atexit.register(follower.kill)
assert wait_for(lambda: c("DBSIZE") == source("DBSIZE"), 20)
time.sleep(2)
if "control" not in sys.argv:
    derive()
time.sleep(2)
follower.terminate()
if follower.wait(30):
    print("the import did not claim success")
    sys.exit(0)
differing = [
    read[1]
    for read in (["LRANGE", "page", 0, -1], ["ZRANGE", "near", 0, -1])
    if sorted(c(*read)) != sorted(source(*read))
]
print("the import exited with 0; keys with other members than Redis's:", differing)
sys.exit(bool(differing))
