# case: B662 mended
"""A load that is killed and run again keeps keys that the source has deleted, and exits with 0.

The second run looks for keys that only the first snapshot had. It knows the new snapshot's keys by XXH3 of the name,
with the database as the seed. For short names XXH3 only XORs the seed into the name, so "h16" in database 0 has the
hash of "h11" in database 1. The deleted key is taken for one of the new snapshot, and is neither deleted nor named.

usage: short_names_collide_across_databases.py ABREAST [control]     (in the control the names are longer)
"""

from moving_rig import IS_CONTROL, Import, Redis, new_cluster, no_scene, verdict, wait_for

FILLERS = 200_000
NAMES = [f"{'a-longer-' * IS_CONTROL}{letter}{number:02}" for letter in "abcdefgh" for number in range(100)]

_, client = new_cluster(n=2)
client("SET", "own", 1)
redis = Redis(options=["--enable-debug-command", "yes"])
for database in 1, 0:
    redis.pipe([("SELECT", database), *(("SET", name, 1) for name in NAMES)])
redis("DEBUG", "POPULATE", FILLERS)
importer = Import(redis.url)
wait_for(lambda: client("EXISTS", *NAMES) > 20)
importer.kill()
if "Imported" in importer.output or not client("EXISTS", *NAMES):
    no_scene("the load was not killed midway")
redis("DEL", *NAMES)
importer = Import(redis.url, "--replace")
code = importer.wait()
importer.show()
left = client("EXISTS", *NAMES)
verdict(code == 0 and left, f"exit {code}, and the cluster has {left} keys that the source has deleted")
