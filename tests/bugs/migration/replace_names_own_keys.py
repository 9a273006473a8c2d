# case: B494 mended
"""After a follower has died, an import with --replace names each of the cluster's own keys as a leftover.

usage: replace_names_own_keys.py ABREAST [control]

A cluster has an application's keys. Redis is followed into it, and the importer is killed. The operator finishes with
a plain import and --replace. The copy is exact. But the import says of every key that the cluster had before that "an
unfinished run may have written it", and exits with 1, although the follower saved a list of those keys.

In the control the follower is stopped with SIGTERM.
"""

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, verdict

_, cluster = new_cluster(n=2)
redis = Redis()
redis("SET", "theirs", 1)
cluster.pipe([["SELECT", 1], *(["SET", f"account:{number}", 1] for number in range(1000)), ["SELECT", 0]])
importer = follow(redis)
if IS_CONTROL:
    importer.cut_over()
else:
    importer.kill()
again = Import(redis.url, "--replace")
code = again.wait()
again.show()
verdict(code, f"exit {code}; database 0 has {cluster('KEYS', '*')}")
