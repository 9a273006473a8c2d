# case: B477 mended
"""A client's read still deletes a key that a followed source has renewed, and the import exits with 0.

usage: pipelined_read_deletes_held_key.py ABREAST [control]

The importer is paused for three seconds. Redis renews its sessions meanwhile, and their old deadlines pass. A client of
the cluster reads them: one in a pipeline behind a write of its own key, one in a transaction with such a write, and
one in a script. It never writes a session. Those reads run as transactions, and delete the expired keys without
listing them. The renewals then find nothing, nothing is named, and the cut-over exits with 0.

In the control each read is a GET by itself.
"""

import signal
import time

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, no_scene, verdict, wait_for

_, cluster = new_cluster(n=2)
redis = Redis()
importer = follow(redis)
names = ["in pipeline", "in transaction", "in script"]
redis.pipe([["SET", name, "session", "PX", 2500] for name in names])
wait_for(lambda: cluster("DBSIZE") == len(names))
importer.process.send_signal(signal.SIGSTOP)
if not all(redis.pipe([["EXPIRE", name, 3600] for name in names])):
    no_scene("the renewals came too late")
time.sleep(3)
if IS_CONTROL:
    for name in names:
        cluster("INCR", "visits")
        cluster("GET", name)
else:
    cluster.pipe([["INCR", "visits"], ["GET", names[0]]])
    cluster.pipe([["MULTI"], ["INCR", "visits"], ["GET", names[1]], ["EXEC"]])
    cluster("EVAL", "redis.call('INCR', KEYS[1]) return redis.call('GET', KEYS[2])", 2, "visits", names[2])
importer.process.send_signal(signal.SIGCONT)
time.sleep(1)
code = importer.cut_over()
importer.show()
lost = [name for name in names if redis("EXISTS", name) and not cluster("EXISTS", name)]
verdict(lost, f"exit {code}; the cluster lacks {lost}")
