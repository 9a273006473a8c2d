# case: B321 mended
"""A following import is stopped in good order. Redis then increments 100 counters of a rate limiter, which expire soon
after. Redis has many other keys with deadlines, so it is slow to find and delete them. The import is run again. Promise
(migrating.md): an import copies every database "with expiry times", and "exits with 0 only if all of that was copied".
usage: resumed_follow_makes_keys_immortal.py ABREAST [control]   (exit 1: the bug shows; the control kills the first
run, so its hold lasts)"""

import time

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, no_scene, verdict

cluster, primary = new_cluster()
redis = Redis()
redis("EVAL", "for i = 1, 100000 do redis.call('SET', 'session:' .. i, i, 'EX', 86400) end", 0)
first = follow(redis)
counters = [f"rate:{i}" for i in range(100)]
redis.pipe([("SET", counter, 1, "PX", 4000) for counter in counters] + [("WAIT", 1, 2000)])
if IS_CONTROL:
    first.kill()
elif first.cut_over() != 0:
    no_scene(first.output)
if set(redis.pipe([("INCR", counter) for counter in counters])) != {2}:
    no_scene("the counters expired too soon")
time.sleep(6)

again = Import(redis.url, "--follow")
code = again.cut_over() if again.follows() else again.wait()
again.show()
immortal = primary.pipe([("TTL", counter) for counter in counters]).count(-1)
saw = f"exit {code}; Redis has {redis('EXISTS', *counters)} of the counters, "
saw += f"and the cluster has {immortal} with no deadline"
verdict(code == 0 and immortal > 0, saw)
