# case: B578 mended
"""Short scripts that wait for a slow script's key take every thread for writes, so large writes of other keys hang.

As in waiting_writers_stop_large_writes.py (B512), a slow script holds one key on its second run. But the 20 clients
that wait for that key each send a script of a few milliseconds. Those get a thread for their CPU time, need no seat,
and wait there. Another client's `SET` of 300 KB to an unrelated key then waits until the slow script has ended.

With `control` only one client waits for the script's key.

usage: waiting_scripts_stop_large_writes.py ABREAST [control]
"""

import time

from cluster import Cluster, enc
from scenes import NoScene, main

SECONDS = 6
SHORT = "for _ = 1, 1e6 do end return redis.call('incr', KEYS[1])"
SLOW = """
redis.call('incr', KEYS[1])
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() + ARGV[1]
while now() < stop do for _ = 1, 100000 do end end
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 24700)
    primary = cluster.ready()
    client, slow = cluster.conn(primary), cluster.conn(primary)
    writers = [cluster.conn(primary) for _ in range(1 if is_control else 20)]
    slow.s.sendall(enc(["EVAL", SLOW, 1, "views", SECONDS]))
    time.sleep(1)
    client("INCR", "views")
    time.sleep(SECONDS - 0.5)
    for writer in writers:
        writer.s.sendall(enc(["EVAL", SHORT, 1, "views"]))
    took = 0.0
    for _ in range(10):
        time.sleep(0.1)
        sent = time.monotonic()
        if (reply := client("SET", "photo", bytes(300_000))) != "OK":
            raise NoScene(reply)
        took = max(took, time.monotonic() - sent)
    return took > 2, f"a SET of an unrelated key took {took:.1f} s"


main(scene)
