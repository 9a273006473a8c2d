# case: B480 mended
"""A client's key that has long expired makes a followed import leave out every write of the source to that name.

usage: expired_clients_key_blocks_source.py ABREAST [control]

While Redis is followed, a smoke test sets a key in the cluster for 100 ms. It expires, and no client can see it. Redis
then makes a key of that name. The import's hold has kept the expired one, so the command is left out, and so are all
later ones, with any other key that they write. The cut-over exits with 1. Release 0.3.0 made an exact copy.

In the control the client deletes its key instead.
"""

import time

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, no_scene, verdict

_, cluster = new_cluster(n=2)
redis = Redis()
redis("SET", "first", 1)
importer = follow(redis)
cluster("SET", "job", "smoke test", "PX", 100_000 if IS_CONTROL else 100)
if IS_CONTROL:
    cluster("DEL", "job")
time.sleep(2)
if cluster("EXISTS", "job"):
    no_scene("the key is still there")
redis.pipe([["SET", "job", "a"], ["MSET", "job", "b", "owner", "c"]])
code = importer.cut_over()
importer.show()
copy = cluster("MGET", "job", "owner")
verdict(code or copy != [b"b", b"c"], f"exit {code}; job and owner are {copy}")
