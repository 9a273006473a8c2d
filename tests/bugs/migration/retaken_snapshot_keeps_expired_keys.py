# case: B552 mended
"""A follower that was killed during its load, and is run again, loses the source's new keys and exits with 0.

usage: retaken_snapshot_keeps_expired_keys.py ABREAST [control]

The cluster has one key of its own. Redis has counters that live for a few seconds. A follower is killed while it loads
the snapshot. The counters expire, and the import is run again with --replace, as the manual says. The cluster still
holds the first run's expired counters. The search for leftovers does not see them, and the new claim inherits them. So
when the source counts under those names again, INCR builds on the expired keys, which no client can see.

In the control the source deletes the counters, long before their deadlines.
"""

import time

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, no_scene, verdict, wait_for

_, cluster = new_cluster(n=2)
cluster("SET", "own", 1)
redis = Redis(options=["--enable-debug-command", "yes"])
redis.pipe([["SELECT", 1], ["DEBUG", "POPULATE", 400_000], ["SELECT", 0]])
names = [f"counter:{number}" for number in range(1000)]
redis.pipe([["SET", name, 7, "EX", 600 if IS_CONTROL else 6] for name in names])
expired_at = time.time() + 6.2

first = Import(redis.url, "--follow")
wait_for(lambda: cluster("DBSIZE") > 500)
first.kill()
if "Imported" in first.output or cluster("DBSIZE") <= 500:
    no_scene("the import was not killed during its load")
time.sleep(max(0, expired_at - time.time()))
if IS_CONTROL:
    redis("DEL", *names)
if not wait_for(lambda: redis("DBSIZE") == 0):
    no_scene("the source still has counters")

second = follow(redis, "--replace")
redis.pipe([["INCR", name] for name in names])
code = second.cut_over()
second.show()
wrong = [it for it in zip(names, redis("MGET", *names), cluster("MGET", *names), strict=True) if it[1] != it[2]]
verdict(code or wrong, f"exit {code}; {len(wrong)} of {len(names)} differ (name, source, cluster): {wrong[:2]}")
