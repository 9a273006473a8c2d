#!/usr/bin/env python3
# case: B90 mended
# case: B90 mended -- crowd
"""A backup of 128 MiB that has to replay several records of 60 MB in a row passes its bound on memory. It may have four
checkpoints due, each with one such record, and a record is also held as it arrives, in the window of replay and in a
checkpoint's copy. A start on a log that ends in several such records does the same, as with the sorted sets' members of
30 MB that earlier builds took.
  members: each record adds two members of 30 MB to a set, and they compress well.
  noise:   the same, but they do not compress.
  crowd:   as `noise`, from five clients at once.
  one:     each adds one member of 60 MB, which does not compress.
  strings: each sets a string of 60 MB, which does not compress.
  small:   each adds 60,000 members of 1 kB, which do not compress.
Should: "allow a node 1.1 times its memory, and 200 MiB", which is 341 MiB.
usage: backlog_of_huge_records_outgrows_memory.py ABREAST [members|noise|crowd|one|strings|small]   (exit 1: the bug shows)"""

from cluster import *
from concurrent.futures import ThreadPoolExecutor
import traceback

MODE = sys.argv[2] if len(sys.argv) > 2 else "members"
COUNT = {"one": 1, "strings": 1, "small": 60_000}.get(MODE, 2)
WRITERS = 5 if MODE == "crowd" else 1


def write(rounds):
    c, end = cl.conn(p, 60), time.time() + 200
    for round in rounds:
        members = [os.urandom(1000) * 30_000 if MODE == "members" else os.urandom(60_000_000 // COUNT) for _ in range(COUNT)]
        while c(*(("SET", round) if MODE == "strings" else ("SADD", "originals")), *members) not in (0, COUNT, "OK"):
            assert time.time() < end, "the writes were refused"
            time.sleep(0.1)


try:
    cl = Cluster(sys.argv[1], 24880, memory="128MiB", oom_mib=2500)
    p = cl.ready()
    late = (p + 1) % 3
    cl.kill(late)
    with ThreadPoolExecutor() as pool:
        list(pool.map(write, [range(n, 10, WRITERS) for n in range(WRITERS)]))
    cl.start(late)
    cl.ready(60)
    assert cl.conn(late, 60)(*(["DBSIZE"] if MODE == "strings" else ["SCARD", "originals"])) == 10 * COUNT
    time.sleep(5)
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"the backup peaked at {cl.peak[late]} MiB, where its bound is 341")
sys.exit(int(cl.peak[late] > 341))
