# case: B512 mended
"""Writers that wait for a slow script's key take every thread for writes, so large writes of other keys hang.

A slow script holds one key on its second run, and 100 clients wait to increment that key. Another client sets an
unrelated key to 300 KB, ten times. After two of those the waiters count as starving, and take every thread. The third
waits until the script has ended.

With `control` only one client waits for the script's key.

usage: waiting_writers_stop_large_writes.py ABREAST [control]
"""

import time

from cluster import Cluster, enc
from scenes import NoScene, main

SECONDS = 6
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
    writers = [cluster.conn(primary) for _ in range(1 if is_control else 100)]
    slow.s.sendall(enc(["EVAL", SLOW, 1, "views", SECONDS]))
    time.sleep(1)
    client("INCR", "views")
    time.sleep(SECONDS - 0.5)
    for writer in writers:
        writer.s.sendall(enc(["INCR", "views"]))
    took = 0.0
    for _ in range(10):
        time.sleep(0.1)
        sent = time.monotonic()
        if (reply := client("SET", "photo", bytes(300_000))) != "OK":
            raise NoScene(reply)
        took = max(took, time.monotonic() - sent)
    return took > 2, f"a SET of an unrelated key took {took:.1f} s"


main(scene)
