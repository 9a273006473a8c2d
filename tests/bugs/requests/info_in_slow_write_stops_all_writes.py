# case: B422 mended alone
"""A slow script that calls a plain `INFO`, as scripts do to learn the version, holds up every other write.

No fault. A script reads `redis_version` from `redis.call('INFO')`, works for some seconds, and increments a key of its
own. Meanwhile another client's `SET` of an unrelated key waits for a whole run of the script. On 0.3.0 it never waits.

Promises: "Scripts run in parallel. A slow one runs on a thread of its own" (features.md); only a transaction that
"both writes and lists keys (KEYS, SCAN, RANDOMKEY)" holds up all other writes (limits.md).

usage: info_in_slow_write_stops_all_writes.py ABREAST [control]   (control: `INFO server`)
"""

import time
from concurrent.futures import ThreadPoolExecutor

from clocks_rig import judge
from cluster import Cluster

SCRIPT = """local version = string.match(redis.call('INFO', unpack(ARGV)), 'redis_version:(%d+)')
for i = 1, 8e8 do end
return redis.call('INCR', KEYS[1])"""


def shows(binary: str, is_control: bool) -> object:
    cluster = Cluster(binary, 7000)
    primary = cluster.ready()
    other, longest = cluster.conn(primary, 60), 0.0
    with ThreadPoolExecutor() as pool:
        slow = pool.submit(cluster.conn(primary, 60), "EVAL", SCRIPT, 1, "own", *["server"] * is_control)
        while not slow.done():
            began = time.monotonic()
            assert other("SET", "unrelated", 1) == "OK"
            longest = max(longest, time.monotonic() - began)
            time.sleep(0.01)
    assert slow.result() == 1, slow.result()
    print(f"an unrelated SET waited for up to {longest:.2f} s")
    return longest > 1


judge(shows)
