# case: B521 mended alone
"""A slow script under ONCE holds up other ONCE clients' writes of other keys, for as long as it runs.

8,000 clients each write a key of their own under ONCE, as the Python package does for every write. Another client runs
a script of 4 s under ONCE, on a key that nobody else uses. Clients share 1,024 tables, and a table counts as one of the
script's keys. So a stranger's write makes the script run twice, and the second run holds back all that table's clients.

With `control` the script is sent without ONCE.

usage: slow_once_holds_other_clients.py ABREAST [control]
"""

import select
import time

from cluster import Cluster, enc
from scenes import NoScene, main

SECONDS, CLIENTS, BATCH = 4, 8000, 200
SLOW = """
redis.call('incr', KEYS[1])
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() + ARGV[1]
while now() < stop do for _ = 1, 100000 do end end
return 'done'
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 24600)
    primary = cluster.ready()
    others, slow = cluster.conn(primary), cluster.conn(primary)
    others("ONCE", "first", 1, "SET", "first", 1)
    prefix = [] if is_control else ["ONCE", "reporter", 1]
    began, longest, count = time.monotonic(), 0.0, 0
    slow.s.sendall(enc([*prefix, "EVAL", SLOW, 1, "report", SECONDS]))
    while not select.select([slow.s], [], [], 0.01)[0]:
        sent = time.monotonic()
        writes = [divmod(n, CLIENTS) for n in range(count, count + BATCH)]
        replies = others.pipe([("ONCE", f"web{c}", n + 1, "SET", f"own:{c}", n) for n, c in writes])
        if set(replies) != {"OK"}:
            raise NoScene(set(replies))
        longest, count = max(longest, time.monotonic() - sent), count + BATCH
    if (reply := slow.read()) != b"done":
        raise NoScene(reply)
    took = time.monotonic() - began
    return longest > SECONDS / 2, f"an unrelated SET took {longest:.1f} s, and the script of {SECONDS} s {took:.1f} s"


main(scene)
