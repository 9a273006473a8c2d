# case: B448 mended
"""A cut-over exits with 0, although the cluster has recorded that a client deleted a key of the copy.

usage: cut_over_ignores_clients_writes.py ABREAST [control]

A session is followed into the cluster. The import lags for a moment (here it is paused), Redis renews the session, and
its old deadline passes. A canary reads it from the cluster with GETEX, gets nil, and so deletes it. The cluster puts
the key on its list of what clients wrote. Had the import been killed, the next run would refuse for that reason. But a
run that lives never looks at the list again: the renewal finds no key, and the cut-over exits with 0 without it.

In the control the canary uses GET, which deletes nothing.
"""

import signal
import time

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, no_scene, verdict

_, cluster = new_cluster(n=2)
redis = Redis()
importer = follow(redis)
redis("SET", "session", "alice", "PX", 4000)
if redis("WAIT", 1, 3000) != 1:
    no_scene("the import does not catch up")
importer.process.send_signal(signal.SIGSTOP)
time.sleep(0.1)
if redis("EXPIRE", "session", 1000) != 1:
    no_scene("the renewal came too late")
time.sleep(4.1)
cluster("GET" if IS_CONTROL else "GETEX", "session")
importer.process.send_signal(signal.SIGCONT)
code = importer.cut_over()
importer.show()
theirs, ours = redis("GET", "session"), cluster("GET", "session")
verdict(code == 0 and theirs != ours, f"exit {code}; Redis has {theirs!r}, and the cluster {ours!r}")
