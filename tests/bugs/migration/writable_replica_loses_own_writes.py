# case: B692 mended
"""A cut-over from a replica that takes writes of its own exits with 0 without them.

usage: writable_replica_loses_own_writes.py ABREAST [control|bug] [REDIS]

The source has `replica-read-only no`. In the control the write goes to its master.
"""

import sys

from moving_rig import IS_CONTROL, REDIS_PORT, Redis, follow, new_cluster, no_scene, verdict, wait_for

PROGRAM: str = [*sys.argv, "", "", ""][3] or "redis-server"

_, client = new_cluster(n=2)
master = Redis(PROGRAM)
source = Redis(PROGRAM, REDIS_PORT + 1, ["--replicaof", "127.0.0.1", str(REDIS_PORT), "--replica-read-only", "no"])
master("SET", "first", 1)
if not wait_for(lambda: source("GET", "first")):
    no_scene("the replica has no link")
importer = follow(source)
if (master if IS_CONTROL else source)("SET", "order", 1) != "OK" or not wait_for(lambda: source("GET", "order")):
    no_scene("the source lacks the write")
code = importer.cut_over()
importer.show()
missing = set(source("KEYS", "*")) - set(client("KEYS", "*"))
verdict(code == 0 and missing, f"the cut-over exited with {code}, and the cluster lacks {missing or 'nothing'}")
