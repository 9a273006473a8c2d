# case: B565 mended
"""A client's FLUSHDB of a database that the source never used stops a follower, if the copy is empty just then.

usage: unrelated_flush_ends_import.py ABREAST [control]

A followed Redis holds a queue in database 0, which its workers have drained. A client of the cluster flushes its own
database 5. No other database has keys, so that is done by deleting everything, and the import's marks go too.

In the control the queue still has a job.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, verdict

_, cluster = new_cluster(n=2)
redis = Redis()
redis("RPUSH", "queue", 1, 2)
importer = follow(redis)
redis.pipe([["LPOP", "queue", 1 if IS_CONTROL else 2], ["WAIT", 1, 5000]])
cluster.pipe([["SELECT", 5], ["SET", "own", 1], ["FLUSHDB"]])
redis("RPUSH", "queue", 3)
code = importer.cut_over()
verdict(code, f"exit {code}: {importer.lines[-1].strip()}")
