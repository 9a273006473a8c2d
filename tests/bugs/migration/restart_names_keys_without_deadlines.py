# case: B449 mended
"""A followed import that is stopped with SIGTERM and run again can never exit with 0, though its copy is exact.

usage: restart_names_keys_without_deadlines.py ABREAST [control]

The import is stopped for a few seconds, as by `systemctl restart` or a cut-over that is called off. Meanwhile one
cached key expires on both sides, and Redis gets an HSET on a hash that has no deadline and is in the cluster. The next
run names that HSET as not copied. It and all later runs exit with 1, and only --flush helps.

In the control the cached key does not expire.
"""

import time

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, no_scene, verdict

_, cluster = new_cluster(n=2)
redis = Redis()
redis("HSET", "user", "name", "alice")
importer = follow(redis)
redis("SET", "cached", 1, "PX", 600_000 if IS_CONTROL else 3000)
if importer.cut_over() != 0 or cluster("EXISTS", "cached") != 1:
    no_scene("the first run did not stop in time")
redis("HSET", "user", "name", "bob")
time.sleep(4)
importer = follow(redis)
code = importer.cut_over()
importer.show()
verdict(code != 0, f"exit {code}; Redis has {redis('HGETALL', 'user')}, and the cluster {cluster('HGETALL', 'user')}")
