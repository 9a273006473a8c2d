# case: B486 mended
"""An import exits with 1 and says that a database was not copied, for a FLUSHDB that came before it began.

usage: new_file_inherits_flush.py ABREAST [control]

An application uses database 1 of the cluster. A file's import into database 0 is killed. The operator clears up with
FLUSHDB, saves a newer file, and imports that. The killed import's hold is still in force, so the new one joins its
watch, with all that clients did before. The copy is exact, but it says "a client has flushed or swapped it".

In the control the first import is not killed.
"""

import threading
import time

from moving_rig import IS_CONTROL, Import, Redis, new_cluster, no_scene, verdict, wait_for

nodes, cluster = new_cluster(n=2)
redis = Redis(options=["--enable-debug-command", "yes"])
redis("DEBUG", "POPULATE", 500_000)
redis("SAVE")
application, done = nodes.conn(nodes.primary()), threading.Event()
application("SELECT", 1)


def use() -> None:
    while not done.wait(0.02):
        application("INCR", "visits")


threading.Thread(target=use, daemon=True).start()
first = Import(redis.file)
if IS_CONTROL:
    first.wait()
else:
    wait_for(lambda: cluster("DBSIZE") > 0)
    first.kill()
    if "Imported" in first.output:
        no_scene("the load was not killed in time")
time.sleep(1)
cluster("FLUSHDB")
redis("SET", "newer", 1)
redis("SAVE")
second = Import(redis.file)
code = second.wait()
done.set()
second.show()
verdict(code, f"exit {code}; the cluster has {cluster('DBSIZE')} of {redis('DBSIZE')} keys")
