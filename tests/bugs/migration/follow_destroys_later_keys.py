# case: B447 mended
"""Without --replace, followed commands destroy keys that the cluster got after the import began, with exit 0.

usage: follow_destroys_later_keys.py ABREAST [control]

A cluster is in use by one application, while another's Redis is followed into it. The first application makes the keys
`job:7` and `total`, and those writes are confirmed. Redis then makes and deletes a `job:7` of its own, and starts a
`total`. The cluster's job is deleted, the totals are added up, nothing is named, and the cut-over exits with 0.

In the control the cluster has those keys before the import begins. It then stops before the commands, as it also does
if it is killed and run again in between.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, verdict

_, cluster = new_cluster(n=2)
redis = Redis()
cluster("SET", "older", 1)
own = ["MSET", "job:7", "ours", "total", 500]
if IS_CONTROL:
    cluster(*own)
importer = follow(redis)
if not IS_CONTROL:
    cluster(*own)
redis.pipe([["SET", "job:7", "theirs"], ["DEL", "job:7"], ["INCR", "total"]])
code = importer.cut_over()
importer.show()
ours = cluster("MGET", "job:7", "total")
verdict(ours != [b"ours", b"500"], f"exit {code}; the cluster's own job:7 and total are now {ours}")
