# case: B569 mended
"""A key that a follower with --replace deletes gets no keyspace event.

usage: replaced_key_has_no_event.py ABREAST [control]

The cluster has a set of its own, and a subscriber to `del` events. The source reads its absent set of that name in
SUNIONSTORE, so the import deletes the cluster's, as the manual says. The subscriber never hears of that.

In the control a client deletes the set.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, no_scene, verdict

nodes, cluster = new_cluster(n=2)
cluster.pipe([["CONFIG", "SET", "notify-keyspace-events", "EA"], ["SADD", "own", 1]])
subscriber = nodes.conn(nodes.primary())
subscriber("SUBSCRIBE", "__keyevent@0__:del")
redis = Redis()
importer = follow(redis, "--replace")
if IS_CONTROL:
    cluster("DEL", "own")
redis.pipe([["SADD", "theirs", 2], ["SUNIONSTORE", "union", "theirs", "own"]])
if importer.cut_over() or cluster("EXISTS", "own"):
    no_scene("the key was not deleted")
cluster.pipe([["SET", "last", 1], ["DEL", "last"]])
first = subscriber.read()[-1]
verdict(first != b"own", f"`own` and then `last` were deleted, and the first event is of {first}")
