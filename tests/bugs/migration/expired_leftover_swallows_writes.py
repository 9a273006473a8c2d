# case: B446 mended
"""Followed writes land on keys that have expired in the cluster, and are lost, with exit 0.

usage: expired_leftover_swallows_writes.py ABREAST [control]

A followed import is killed, and Redis's backlog runs out. Two copied keys expire on both sides, and the import's hold
keeps them in the cluster, unseen. The next run refuses, and advises to delete the copied keys, send IMPORT END, and run
it as before. The operator does so, but KEYS and SCAN do not show expired keys, neither to him nor to the new run. Redis
then makes keys of those names anew. In an import's block nothing has expired, so RPUSH adds to the dead list, which
stays dead, and INCR counts on from the dead value.

In the control the two keys have not expired when the operator deletes the copy.
"""

import time

from moving_rig import IS_CONTROL, REDIS_PORT, Import, Redis, follow, new_cluster, no_scene, verdict

_, cluster = new_cluster(n=2)
redis = Redis(options=["--repl-backlog-size", "16384"])
importer = follow(redis)
life_ms = 600_000 if IS_CONTROL else 4000
redis.pipe([["RPUSH", "queue", "old"], ["PEXPIRE", "queue", life_ms], ["SET", "count", 100, "PX", life_ms]])
redis("WAIT", 1, 3000)
importer.kill()
if cluster("EXISTS", "queue", "count") != 2:
    no_scene("the keys were not copied in time")
time.sleep(4.2)
redis("DEL", "queue", "count")
redis.pipe([["SET", "filler", "x" * 10000]] * 100)
time.sleep(0.5)
importer = Import(redis.url, "--follow")
if importer.follows():
    no_scene("the backlog has not run out")
importer.wait()
importer.show()

for key in cluster("KEYS", "*"):
    cluster("DEL", key)
cluster("IMPORT", "END", f"127.0.0.1:{REDIS_PORT}", 0, "")
importer = follow(redis)
redis.pipe([["RPUSH", "queue", "new"], ["INCR", "count"], ["EXPIRE", "count", 1000]])
code = importer.cut_over()
importer.show()
theirs, ours = (it.pipe([["LRANGE", "queue", 0, -1], ["GET", "count"]]) for it in (redis.conn, cluster))
verdict(code == 0 and theirs != ours, f"exit {code}; Redis has {theirs}, and the cluster {ours}")
