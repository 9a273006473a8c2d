# case: B482 mended
# case: B482 mended -- flush
"""After a client loads a library, an import exits with 0 although a client's FLUSHDB has emptied a database.

usage: library_load_ends_all_guards.py ABREAST [control | flush]

An application starts while Redis is followed, and loads its library of functions, as such applications do. That ends
the cluster's watch, and the running import takes "unknown" for "nothing has happened". The source then overwrites a
key that a client had made, and a client flushes the copy's database. Neither is named, and the cut-over exits with 0.

In the control no library is loaded. With `flush` the source leaves the client's key alone.
"""

import sys

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, verdict, wait_for

_, cluster = new_cluster(n=2)
redis = Redis()
redis.pipe([["SELECT", 1], ["SET", "elsewhere", 1], ["SELECT", 0], ["SET", "copied", 1]])
importer = follow(redis)
cluster("SET", "total", 500)
if not IS_CONTROL:
    cluster("FUNCTION", "LOAD", "#!lua name=app\nredis.register_function('one', function() return 1 end)")
redis.pipe([["INCR", "other" if "flush" in sys.argv[2:] else "total"], ["SET", "last", 1]])
wait_for(lambda: cluster("EXISTS", "last") or importer.has_ended())
total = cluster("GET", "total")
cluster("FLUSHDB")
code = importer.cut_over()
importer.show()
verdict(not code, f"exit {code}; the client's 500 became {total}; {cluster('DBSIZE')} of {redis('DBSIZE')} keys")
