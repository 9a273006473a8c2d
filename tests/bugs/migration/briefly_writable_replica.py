# case: B717 mended -- running
# case: B717 mended -- killed
# case: B717 mended -- between
# case: B717 mended -- control
"""A cut-over exits with 0 without a write that a replica took while it was writable for a part of the follow.

usage: briefly_writable_replica.py ABREAST running|killed|between|control [REDIS]

The source is made writable, a client overwrites a key there, and it is made read-only again.

- running: the import follows all the while.
- killed: it is killed before the source is read-only again.
- between: all of it happens while no import runs.

In the control nobody writes to the source, while its master takes writes of several kinds. That must exit with 0.
"""

import sys

from moving_rig import IS_CONTROL, REDIS_PORT, Redis, follow, new_cluster, no_scene, verdict, wait_for

SCENE, PROGRAM = sys.argv[2], [*sys.argv, "redis-server"][3]
WRITES = """SET order master; SET brief 1 PX 1; RPUSH list 3 1 2; SORT list STORE sorted; SADD set a b; SPOP set;
    MULTI; INCR count; EXPIRE count 900; EXEC; XGROUP CREATE jobs g $ MKSTREAM; XADD jobs * f v; PUBLISH news 1;
    XREADGROUP GROUP g ann STREAMS jobs >; GEOADD places 13 52 Berlin; PFADD seen a; PFCOUNT seen; DEL jobs;
    EVAL return(redis.call('INCR','count')) 0; INCRBYFLOAT sum 0.5; WAIT 1 1000"""


def write_to_master() -> None:
    master.pipe([command.split() for command in WRITES.split(";")])
    count = master("GET", "count")
    if not wait_for(lambda: client("GET", "count") == count):
        no_scene("writes do not arrive")


_, client = new_cluster(n=2)
master = Redis(PROGRAM)
source = Redis(PROGRAM, REDIS_PORT + 1, ["--replicaof", "127.0.0.1", str(REDIS_PORT)])
if not wait_for(lambda: master("INCR", "first") and source("GET", "first")):
    no_scene("the replica has no link")
importer = follow(source)
write_to_master()

if SCENE == "between":
    importer.kill()
source("SET", "order", "refused")
source("CONFIG", "SET", "replica-read-only", "no")
if not IS_CONTROL and source("SET", "order", "own") != "OK":
    no_scene("the replica takes no write")
if SCENE in ("killed", "control"):
    importer.kill()
source("CONFIG", "SET", "replica-read-only", "yes")
if importer.has_ended():
    importer = follow(source)
if IS_CONTROL:
    write_to_master()
    source.pipe([("GET", "order"), ("PFCOUNT", "seen"), ("SLOWLOG", "GET"), ("EVAL", "return 1", 0)])

code = importer.cut_over()
importer.show()
if IS_CONTROL:
    verdict(code, f"with no write of the source's own, the cut-over exited with {code}")
is_named = code == 1 and "not copied: what clients write to the source itself" in importer.output
again = follow(source).cut_over()
verdict(not is_named or again != 1, f"the cut-over exited with {code}, and the next with {again}")
