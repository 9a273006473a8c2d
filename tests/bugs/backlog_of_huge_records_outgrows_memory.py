#!/usr/bin/env python3
"""A backup of 128 MiB that has to replay several records of 60 MB in a row passes its bound on memory. It may have four
checkpoints due, each with one such record, and a record is also held as it arrives, in the window of replay and in a
checkpoint's copy. A start on a log that ends in several such records does the same, as with the sorted sets' members of
30 MB that earlier builds took.
Should: "allow a node 1.1 times its memory, and 200 MiB", which is 341 MiB.
usage: backlog_of_huge_records_outgrows_memory.py ABREAST   (exit 1: the bug shows)"""

from cluster import *
import traceback

try:
    cl = Cluster(sys.argv[1], 24880, memory="128MiB", oom_mib=2500)
    p = cl.ready()
    c, late, end = cl.conn(p, 60), (p + 1) % 3, time.time() + 200
    cl.kill(late)
    for _ in range(10):
        members = [os.urandom(1000) * 30_000 for _ in range(2)]
        while c("SADD", "originals", *members) not in (0, 2):
            assert time.time() < end, "the writes were refused"
            time.sleep(0.1)
    cl.start(late)
    cl.ready(60)
    assert cl.conn(late, 60)("SCARD", "originals") == 20
    time.sleep(5)
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"the backup peaked at {cl.peak[late]} MiB, where its bound is 341")
sys.exit(int(cl.peak[late] > 341))
