# case: B600 mended
"""A client keeps a killed import's keys by SWAPDB. The next run, without --replace, destroys one and exits with 0.

usage: swapped_keys_stay_the_imports.py ABREAST [control]

The new run inherits the right to delete the dead run's keys, and nothing says that a client has moved them.

In the control the client uses MOVE.
"""

from moving_rig import CLUSTER_PORT, IS_CONTROL, Import, Redis, follow, new_cluster, no_scene, tap, verdict

nodes, cluster = new_cluster(n=2)
redis = Redis()
redis("RPUSH", "list", "kept")


def kill_at_last_block(data: bytes) -> None:
    if b"HOLD" in data and b"CLAIM" not in data:
        first.process.kill()
        raise OSError


first = Import(redis.url, port=tap(CLUSTER_PORT + nodes.primary(), kill_at_last_block))
if not first.wait() or not cluster("EXISTS", "list"):
    no_scene(first.output)
cluster.pipe([["MOVE", "list", 5] if IS_CONTROL else ["SWAPDB", 0, 5], ["SELECT", 5]])
second = follow(redis)
redis.pipe([["SELECT", 5], ["RPUSH", "list", "new"]])
code = second.cut_over()
second.show()
found = cluster("LRANGE", "list", 0, -1)
verdict(found != [b"kept"] or not code, f"exit {code}, and the client's list has {found}")
