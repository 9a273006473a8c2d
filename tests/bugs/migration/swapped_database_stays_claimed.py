# case: B657 mended
"""A database that was once swapped with a dead import's counts as the copy's, even after it has been emptied.

A load into database 0 is killed. A client swaps 0 with 5, and flushes 5 to be rid of its keys. The import is run
again, follows, and writes only database 0. A client uses database 5 as scratch, and flushes it. The cut-over exits
with 1, and names database 5 as not copied, though the copy is whole. It came with B600's fix.

usage: swapped_database_stays_claimed.py ABREAST [control]     (in the control the scratch is database 6)
"""

from moving_rig import IS_CONTROL, Import, Redis, follow, new_cluster, no_scene, verdict, wait_for

KEYS = 200_000

_, client = new_cluster(n=2)
client.pipe([["SELECT", 7], ["SET", "own", 1], ["SELECT", 0]])
redis = Redis(options=["--enable-debug-command", "yes"])
redis("DEBUG", "POPULATE", KEYS)
importer = Import(redis.url, "--follow")
wait_for(lambda: client("DBSIZE"))
importer.kill()
if not 0 < client("DBSIZE") < KEYS:
    no_scene("the load was not killed midway")
client.pipe([["SWAPDB", 0, 5], ["SELECT", 5], ["FLUSHDB"]])
importer = follow(redis, "--replace")
client.pipe([["SELECT", 6 if IS_CONTROL else 5], ["SET", "scratch", 1], ["FLUSHDB"], ["SELECT", 0]])
code = importer.cut_over()
importer.show()
verdict(code, f"exit {code}, with {client('DBSIZE')} of {KEYS} keys")
