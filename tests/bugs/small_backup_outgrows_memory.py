#!/usr/bin/env python3
"""A backup of 64 MiB follows a primary of 8 GiB, which puts 512 MiB of log between two checkpoints. The backup can evict
nothing before a checkpoint, and cannot mark one, so it holds all of that.
  shrunk: the backup has 8 GiB too while the writes are made, and then starts again with 64 MiB.
Should: "allow a node 1.1 times its memory, and 200 MiB", which is 270 MiB.
usage: small_backup_outgrows_memory.py ABREAST [shrunk]   (exit 1: the bug shows)"""

from cluster import *
import traceback

SMALL, is_small = 2, "shrunk" not in sys.argv


class Uneven(Cluster):
    def start(s, i):
        s.memory = "64MiB" if i == SMALL and is_small else "8GiB"
        super().start(i)


try:
    cl = Uneven(sys.argv[1], 24900, oom_mib=2500)
    p = cl.ready()
    assert p != SMALL
    c, value, end = cl.conn(p, 60), os.urandom(1000) * 50, time.time() + 200
    for key in range(0, 8000, 20):
        while any(reply != "OK" for reply in c.pipe([("SET", key + n, value) for n in range(20)])):
            assert time.time() < end, "the writes were refused"
            time.sleep(0.1)
    if not is_small:
        cl.kill(SMALL)
        time.sleep(0.1)
        is_small, cl.peak[SMALL] = True, 0
        cl.start(SMALL)
        cl.ready(60)
    while cl.conn(SMALL, 60)("DBSIZE") != 8000:
        assert time.time() < end, "the backup did not catch up"
        time.sleep(0.1)
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"the backup peaked at {cl.peak[SMALL]} MiB, where its bound is 270")
sys.exit(int(cl.peak[SMALL] > 270))
