# case: B700 mended -- bug
# case: B700 mended -- resumed
"""A cut-over names a writable replica's own writes, but does not record that. The next run exits with 0 without them.

usage: rerun_forgets_writable_replica.py ABREAST [control|bug|resumed] [REDIS]

The source is made writable during the follow, and a client writes to it. The cut-over exits with 1. The operator sets
`replica-read-only yes`, as the manual says, and runs the import again. With `resumed` the setting changes while the
import is stopped. In the control the source is writable from the start, and the last run says that keys are missing.
"""

import sys

from moving_rig import IS_CONTROL, REDIS_PORT, Redis, follow, new_cluster, no_scene, verdict, wait_for

PROGRAM: str = [*sys.argv, "", "", ""][3] or "redis-server"

_, client = new_cluster(n=2)
master = Redis(PROGRAM, options=["--repl-ping-replica-period", "50"])
source = Redis(PROGRAM, REDIS_PORT + 1, ["--replicaof", "127.0.0.1", str(REDIS_PORT)])
master("SET", "first", 1)
if not wait_for(lambda: source("GET", "first")):
    no_scene("the replica has no link")
if IS_CONTROL:
    source("CONFIG", "SET", "replica-read-only", "no")
importer = follow(source)
if "resumed" in sys.argv and importer.cut_over():
    no_scene(importer.output)
source("CONFIG", "SET", "replica-read-only", "no")
if importer.has_ended():
    importer = follow(source)
if source("SET", "order", 1) != "OK" or importer.cut_over() != 1:
    no_scene(f"the first cut-over names nothing: {importer.output}")
importer.show()

source("CONFIG", "SET", "replica-read-only", "yes")
importer = follow(source)
code = importer.cut_over()
importer.show()
missing = set(source("KEYS", "*")) - set(client("KEYS", "*"))
verdict(code == 0 and missing, f"the last cut-over exited with {code}, and the cluster lacks {missing or 'nothing'}")
