# case: B553 mended
"""A client flushes a database of the copy, the source's own FLUSHDB wipes out the record of that, and the exit is 0.

usage: source_flush_hides_clients_flush.py ABREAST [control]

A followed Redis builds a new data set in database 1. A client of the cluster flushes its database 1. The source then
puts the new data in place, with SWAPDB 0 1, and flushes the old data in database 1. The import still counts as the sole
writer, so it passes both on, and its flush clears the note of the client's. Database 0 is empty in the cluster.

In the control the source does not flush, and the import exits with 1.
"""

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, verdict

_, cluster = new_cluster(n=2)
redis = Redis()
redis.pipe([["SET", "old", 1], ["SELECT", 1], *(["SET", f"new:{number}", 1] for number in range(100))])
importer = follow(redis)
cluster.pipe([["SELECT", 1], ["FLUSHDB"], ["SELECT", 0]])
redis("SWAPDB", 0, 1)
if not IS_CONTROL:
    redis("FLUSHDB")
redis("SELECT", 0)
code = importer.cut_over()
importer.show()
theirs, ours = redis("DBSIZE"), cluster("DBSIZE")
verdict(code == 0 and theirs != ours, f"exit {code}; database 0 has {theirs} keys at the source, and {ours} here")
