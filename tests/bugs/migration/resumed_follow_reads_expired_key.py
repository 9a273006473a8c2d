# case: B320 mended
"""A following import is stopped in good order. Redis then moves the contents of short-lived keys into lasting ones, and
the short-lived keys expire on both sides. The import is run again, and goes on from its offset. Promise (migrating.md):
"It exits with 0 only if all of that was copied, and otherwise names what was not." usage:
resumed_follow_reads_expired_key.py ABREAST [control]   (exit 1: the bug shows; in the control the keys outlive the
pause)"""

import time

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, no_scene, verdict

LIFE_MS = 600_000 if IS_CONTROL else 4000

cluster, primary = new_cluster()
redis = Redis()
first = follow(redis)
redis.pipe(
    [("RPUSH", "inbox", "job"), ("SADD", "cart", "book"), ("ZADD", "hour", 7, "ann"), ("ZADD", "total", 100, "ann")]
)
redis.pipe([("PEXPIRE", key, LIFE_MS) for key in ("inbox", "cart", "hour")])
if first.cut_over() != 0:
    no_scene(first.output)

moves = [
    ("LMOVE", "inbox", "jobs", "LEFT", "RIGHT"),
    ("SUNIONSTORE", "order", "cart"),
    ("ZUNIONSTORE", "total", 2, "total", "hour"),
]
if redis.pipe(moves) != [b"job", 1, 1]:
    no_scene("the keys expired too soon")
time.sleep(6)

again = Import(redis.url, "--follow")
code = again.cut_over() if again.follows() else again.wait()
again.show()
reads = [("LRANGE", "jobs", 0, -1), ("SMEMBERS", "order"), ("ZSCORE", "total", "ann")]
theirs, ours = redis.pipe(reads), primary.pipe(reads)
verdict(code == 0 and ours != theirs, f"exit {code}; Redis has {theirs}, and the cluster {ours}")
