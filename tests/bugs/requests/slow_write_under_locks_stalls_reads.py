#!/usr/bin/env python3
# case: B92 mended
# case: B92 mended -- lost
"""A slow write still runs under its locks in two cases (server/execute/slow.rs), and a GET of a key that it does not touch waits for it.
1. It is a block that also needs every key, here for DBSIZE. That locks all shards.
2. With `lost`: it has lost two runs, here to FLUSHALL. Its 20,000 keys cover nearly every shard.
Should: "nothing slow holds up other clients", and "nothing pauses" for a read (ARCHITECTURE.md).
usage: slow_write_under_locks_stalls_reads.py ABREAST [lost]   (exit 1: a GET took over 2 s)"""

from cluster import *
from slow_block import slow_lock_holder

try:
    cl = Cluster(sys.argv[1], 23340, n=2, memory="256MiB", oom_mib=3000, extra=["--max-cpu-ms", "0"])
    p = cl.ready()
    first = ["MSET", *(x for n in range(20_000) for x in (f"k{n}", 1))] if sys.argv[2:] else ["DBSIZE"]
    c, slow = cl.conn(p, 100), slow_lock_holder(cl, p, "likes", 8, [first])
    began = time.time()
    c.pipe([["GET", f"unrelated{n}"] for n in range(5)])
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
print(f"unrelated GETs took {(took := time.time() - began):.1f} s")
sys.exit(1 if took > 2 else 0)
