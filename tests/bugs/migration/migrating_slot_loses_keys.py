# case: B656 mended
"""A cut-over from the only shard of a Redis Cluster exits with 0 while a slot is half moved, without the moved keys.

A reshard to a new node has begun, and is still on its first slot, or was interrupted there. The new node serves the
keys that have moved, and the import has been sent their deletion. `cluster_size` is still 1, since the new node has no
slot of its own yet. A way round B637's fix.

usage: migrating_slot_loses_keys.py ABREAST [control]     (the control moves nothing)
"""

from moving_rig import IS_CONTROL, REDIS_PORT, Redis, follow, new_cluster, no_scene, verdict, wait_for

_, cluster = new_cluster(n=2)
old, new = (Redis(port=REDIS_PORT + number, options=["--cluster-enabled", "yes"]) for number in range(2))
old("CLUSTER", "ADDSLOTSRANGE", 0, 16383)
old("CLUSTER", "MEET", "127.0.0.1", new.port)
if not wait_for(lambda: all(b"cluster_state:ok" in node("CLUSTER", "INFO") for node in (old, new))):
    no_scene("the Redis Cluster did not form")
keys = [f"{{user}}:{number}" for number in range(100)]
old.pipe([("SET", key, 1) for key in keys])
importer = follow(old)
if not IS_CONTROL:
    slot = old("CLUSTER", "KEYSLOT", keys[0])
    new("CLUSTER", "SETSLOT", slot, "IMPORTING", old("CLUSTER", "MYID"))
    old("CLUSTER", "SETSLOT", slot, "MIGRATING", new("CLUSTER", "MYID"))
    old("MIGRATE", "127.0.0.1", new.port, "", 0, 5000, "KEYS", *keys[:50])
    if not old("GET", keys[0]).startswith("ASK") or new.pipe([["ASKING"], ["GET", keys[0]]])[1] != b"1":
        no_scene("the keys did not move")
code = importer.cut_over()
importer.show()
copied = cluster("EXISTS", *keys)
verdict(code == 0 and copied < len(keys), f"exit {code}, with {copied} of {len(keys)} keys")
