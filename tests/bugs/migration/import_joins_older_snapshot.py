# case: B690 mended
"""A plain import is given a snapshot that the source began earlier for a replica, and misses the later writes.

usage: import_joins_older_snapshot.py ABREAST [control|bug] [REDIS]

The source syncs replicas through its disk, as Redis 6 does by default. A replica begins to sync, 100 writes are
acknowledged, writes are stopped, and only then does the import start. In the control that replica has finished by then.
`rdb-key-save-delay` stands for a data set that takes a few seconds to save.
"""

import sys

from moving_rig import IS_CONTROL, REDIS_PORT, Import, Redis, new_cluster, no_scene, verdict, wait_for

PROGRAM: str = [*sys.argv, "", "", ""][3] or "redis-server"

_, client = new_cluster(n=2)
source = Redis(PROGRAM, options=["--repl-diskless-sync", "no", "--rdb-key-save-delay", "30000"])


def is_saving() -> bool:
    return b"rdb_bgsave_in_progress:1" in source("INFO", "persistence")


source.pipe([("SET", f"old:{i}", i) for i in range(100)])
replica = Redis(PROGRAM, REDIS_PORT + 1, ["--replicaof", "127.0.0.1", str(REDIS_PORT)])
if not wait_for(is_saving):
    no_scene("the source does not save for its replica")
if source.pipe([("SET", f"order:{i}", i) for i in range(100)]) != ["OK"] * 100:
    no_scene("the source refuses writes")
source("CONFIG", "SET", "min-replicas-to-write", 99)
if IS_CONTROL:
    wait_for(lambda: not is_saving())
if is_saving() == IS_CONTROL:
    no_scene("the save has ended too soon, or not at all")

source("CONFIG", "SET", "rdb-key-save-delay", 0)
importer = Import(source.url)
code = importer.wait()
importer.show()
missing = set(source("KEYS", "*")) - set(client("KEYS", "*"))
verdict(code or missing, f"the import exited with {code}, and {len(missing)} of the source's keys are missing")
