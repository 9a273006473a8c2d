# case: B454 mended
"""A followed import into a cluster that is in use cannot be resumed, though no client has touched the copy.

usage: cluster_in_use_cannot_resume.py ABREAST [control]

While Redis is followed into database 0, another application writes 30,000 sessions to database 1. The import is killed,
and run again at once. It refuses, and advises --flush, which would delete that application's data.

In the control there are 3,000 sessions.
"""

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, verdict

_, cluster = new_cluster(n=2)
redis = Redis()
redis("SET", "a", 1)
importer = follow(redis)
cluster("SELECT", 1)
for batch in range(3 if IS_CONTROL else 30):
    cluster.pipe([["SET", f"session:{batch:016}{number:016}", 1] for number in range(1000)])
cluster("SELECT", 0)
importer.kill()
redis("INCR", "a")
importer = Import(redis.url, "--follow")
importer.follows()
code = importer.cut_over()
importer.show()
verdict(code != 0 or cluster("GET", "a") != b"2", f"exit {code}; the cluster has {cluster('GET', 'a')!r}")
