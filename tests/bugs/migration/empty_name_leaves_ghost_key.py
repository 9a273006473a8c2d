# case: B554 mended
"""A write of the key with the empty name during an import leaves a ghost key, and stops a later import.

usage: empty_name_leaves_ghost_key.py ABREAST [control]

A client sets "" while a Redis is followed. Its owner is listed under the empty field, which is the table's header. So
the table becomes a key that KEYS, SCAN and RANDOMKEY return and DEL cannot delete. Clearing the table's members leaves
it, so a later import takes its own "" for a client's, and stops.

In the control the key has a name.
"""

from moving_rig import IS_CONTROL, REDIS_PORT, Redis, follow, new_cluster, no_scene, verdict

name = "name" if IS_CONTROL else ""
_, cluster = new_cluster(n=2)
first, second = Redis(), Redis(port=REDIS_PORT + 1)
first("SET", "a", 1)
importer = follow(first)
cluster("SET", name, "ours")
if importer.cut_over():
    no_scene("the first import failed")
cluster("SET", "after", 1)
cluster("DEL", *cluster("KEYS", "*"))
left = cluster.pipe([["DBSIZE"], ["KEYS", "*"], ["RANDOMKEY"]])

second("SET", "b", 1)
importer = follow(second)
second.pipe([["SET", name, 1], ["WAIT", 1, 5000]])
cluster("SET", "unrelated", 1)
second("INCR", name)
code = importer.cut_over()
importer.show()
verdict(code or any(left), f"with all keys deleted, DBSIZE, KEYS and RANDOMKEY give {left}; the next exit is {code}")
