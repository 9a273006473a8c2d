# case: B425 mended
"""If the primary's monotonic clock jumps while a script runs, `TIME` has the whole jump, and the script commits.

Three nodes hear each other, and one clock misbehaves once. A script works in batches, and renews a lease of ten
seconds by `TIME`, as queues and rate limiters do. While it works, the primary's monotonic clock jumps an hour ahead.
The script is acknowledged, its `TIME` is an hour ahead of the log's, and its lease lasts for an hour.

Promise (time.md): whatever stores or compares a time, "`TIME` in a script" included, "goes by the log's time", and "is
refused while the time is not known to within 2 s".

usage: script_time_follows_jump.py ABREAST [control]   (control: the wall clock jumps instead)
"""

import time
from concurrent.futures import ThreadPoolExecutor

from clocks_rig import Clocked, judge

HOUR = 3600
SCRIPT = """local now = 0
for batch = 1, 2000 do
  for i = 1, 1e5 do end
  now = math.max(now, redis.call('TIME')[1])
  redis.call('SET', KEYS[1], 'mine', 'EXAT', now + 10)
end
return now"""


def shows(binary: str, is_control: bool) -> object:
    cluster = Clocked(binary, 7000)
    errors = [0, 0, 0]
    for _ in range(3):
        primary = cluster.ready()
        errors[primary] += HOUR
        with ThreadPoolExecutor() as pool:
            call = pool.submit(cluster.conn(primary), "EVAL", SCRIPT, 1, "lease")
            time.sleep(0.2)
            (cluster.set_wall if is_control else cluster.set_monotonic)(primary, errors[primary])
        time.sleep(1)
        now, ttl = int(cluster.ask("TIME")[0]), cluster.ask("TTL", "lease")
        print(f"the script gave {call.result()}; a second later TIME is {now}, and the lease of 10 s has {ttl} s left")
        if ttl > 15:
            return True
        cluster.set_wall(primary, 0)
    return False


judge(shows)
