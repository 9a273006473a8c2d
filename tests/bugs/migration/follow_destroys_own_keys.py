# case: B314 mended
"""A cluster has keys and a library of its own. A Redis is followed into it, without --replace or --flush.
Redis then runs a DEL that also names a key which Redis never had, makes keys with the names of two others, and
runs FUNCTION FLUSH.
Promise (migrating.md): "A cluster that already has keys keeps them." Only --replace "overwrites keys and libraries
that the cluster already has".
usage: follow_destroys_own_keys.py ABREAST [control]   (exit 1: the bug shows; in the control Redis uses other names)"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, verdict

cluster, primary = new_cluster()
primary.pipe([("HSET", "user:2", "name", "ann"), ("SET", "config", "ours"), ("RPUSH", "queue", "ours")])
primary("FUNCTION", "LOAD", "#!lua name=ours\nredis.register_function('one', function() return 1 end)")
reads = [("HGETALL", "user:2"), ("GET", "config"), ("LRANGE", "queue", 0, -1), ("FCALL", "one", 0)]
before = primary.pipe(reads)

redis = Redis()
redis("SET", "user:1", "theirs")
importer = follow(redis)
other = "other:" if IS_CONTROL else ""
redis("DEL", "user:1", other + "user:2")
redis("SET", other + "config", "theirs")
redis.pipe([("RPUSH", other + "queue", "theirs"), ("LPOP", other + "queue")])
if not IS_CONTROL:
    redis("FUNCTION", "FLUSH")
code = importer.cut_over()
importer.show()
after = primary.pipe(reads)
verdict(after != before, f"exit {code}; the cluster's own data was {before}, and is {after}")
