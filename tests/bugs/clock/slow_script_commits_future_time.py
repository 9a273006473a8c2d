# case: B489 mended
"""A slow script commits a reading of `TIME` that is still in the future, so the next script sees time go back.

No fault. A script reads short-lived keys, works until `TIME` says that 0.5 s have passed, and stores its last reading.
Its third or later run is told a clock that is ahead, and only its reply waits for that time, not its commit. Another
client's script then reads the stored time, and gets a `TIME` that is up to 0.5 s before it. In 0.3.0 it never does.

Promise: scripts run as if one after the other, by "the cluster's clock, which `TIME` shows" (time.md).

usage: slow_script_commits_future_time.py ABREAST [control]   (control: the keys live long)
"""

import threading
import time

from clocks_rig import judge
from cluster import Cluster

NOW = "local function now() local t = redis.call('TIME') return t[1] * 1000 + math.floor(t[2] / 1000) end "
WORK = """
local began = now()
for i = 1, 4000 do redis.call('EXISTS', 'lease:' .. i) end
while now() < began + 500 do end
return redis.call('SET', 'last', string.format('%d', now()))
"""
AGE = "return now() - (redis.call('GET', 'last') or 0)"


def shows(binary: str, is_control: bool) -> object:
    cluster = Cluster(binary, 7000, n=2, memory="256MiB")
    primary = cluster.ready()
    worker, reader = cluster.conn(primary, 40), cluster.conn(primary, 40)
    worker.pipe([("SET", f"lease:{i}", 1, "PX", 900_000 if is_control else 5 * i) for i in range(1, 4001)])
    replies, ages = [], []
    work = threading.Thread(target=lambda: replies.append(worker("EVAL", NOW + WORK, 0)))
    work.start()
    while work.is_alive():
        ages.append(reader("EVAL", NOW + AGE, 0))
        time.sleep(0.01)
    assert replies == ["OK"], replies
    least = min(age for age in ages if isinstance(age, int))
    print(f"TIME went back by {max(0, -least)} ms")
    return least < -100


judge(shows)
