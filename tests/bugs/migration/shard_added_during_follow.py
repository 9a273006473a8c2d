# case: B637 mended
"""A Redis Cluster of one shard gets a second while it is followed. The cut-over exits with 0, without its keys.

usage: shard_added_during_follow.py ABREAST [control]

Other shards were looked for only at the start. In the control the second node is given no slots.
"""

from moving_rig import IS_CONTROL, REDIS_PORT, Redis, follow, new_cluster, no_scene, verdict, wait_for

_, cluster = new_cluster(n=2)
old, new = (Redis(port=REDIS_PORT + number, options=["--cluster-enabled", "yes"]) for number in range(2))
old("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
old("CLUSTER", "MEET", "127.0.0.1", new.port)
if not wait_for(lambda: all(b"cluster_state:ok" in node("CLUSTER", "INFO") for node in (old, new))):
    no_scene("the Redis Cluster did not form")
importer = follow(old)
for node in () if IS_CONTROL else (new, old):
    new("CLUSTER", "BUMPEPOCH")
    node("CLUSTER", "SETSLOT", old("CLUSTER", "KEYSLOT", "key"), "NODE", new("CLUSTER", "MYID"))
if not wait_for(lambda: (old if IS_CONTROL else new)("SET", "key", 1) == "OK"):
    no_scene("the slot did not move")
code = importer.cut_over()
importer.show()
verdict(bool(code) == bool(cluster("EXISTS", "key")), f"exit {code}, with {cluster('DBSIZE')} keys")
