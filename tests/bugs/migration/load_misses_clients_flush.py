# case: B448 mended
"""An import exits with 0 although a client's FLUSHDB has deleted what it had loaded so far.

usage: load_misses_clients_flush.py ABREAST [control]

The cluster has a key in database 1. During the load of database 0, a client runs FLUSHDB there, as a suite of tests
does. That ends the list of what clients wrote, and the import takes "unknown" for "nothing".

In the control the client deletes the same keys with DEL. The import names them, and exits with 1.
"""

import signal

from moving_rig import IS_CONTROL, Import, Redis, new_cluster, no_scene, verdict, wait_for

_, cluster = new_cluster(n=2)
cluster.pipe([["SELECT", 1], ["SET", "own", 1], ["SELECT", 0]])
redis = Redis()
redis("EVAL", "for i = 1, 1000 do for j = 1, 2500 do redis.call('RPUSH', 'list:' .. i, j) end end", 0)
importer = Import(redis.url)
wait_for(lambda: cluster("DBSIZE") > 50)
importer.process.send_signal(signal.SIGSTOP)
if cluster("DBSIZE") == 1000:
    no_scene("the load was too quick")
cluster(*(["DEL", *cluster("KEYS", "*")] if IS_CONTROL else ["FLUSHDB"]))
importer.process.send_signal(signal.SIGCONT)
code = importer.wait()
importer.show()
count = cluster("DBSIZE")
verdict(code == 0 and count != 1000, f"exit {code}, with {count} of 1000 keys")
