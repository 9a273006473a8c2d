#!/usr/bin/env python3
# case: B116 mended
"""A backup's cache is full, and its resident size is where the controller holds it, 64 MiB under its bound. Among the writes
are hash values of 60 MB, each of which it holds several times over before the controller can act.
Should: "allow a node 1.1 times its memory, and 200 MiB". The primary may take its clients' budget on top, so it is not judged.
usage: huge_record_passes_the_bound.py ABREAST [MIB]   (exit 1: the bug shows)"""

from cluster import *
import traceback

MEMORY = int(sys.argv[2]) if len(sys.argv) > 2 else 1024
BOUND = int(MEMORY * 1.1 + 200)


def write(commands):
    while any(isinstance(reply, Err) for reply in c.pipe(commands)):
        assert time.time() < end, "the writes were refused"
        time.sleep(0.1)


try:
    cl = Cluster(sys.argv[1], 24920, n=2, memory=f"{MEMORY}MiB", oom_mib=3000)
    assert cl.ready() == 0
    c, end = cl.conn(0, 60), time.time() + 300
    huge = os.urandom(60_000_000)
    for size in 8000, 100_000:
        value, batch = b"v" * size, 400_000 // size
        for at in range(0, (MEMORY << 20) // size, batch):
            write([("SET", f"{size}:{n}", value) for n in range(at, at + batch)])
            if size == 100_000 and at % (MEMORY // 4 * 4) == 0:
                write([("HSET", "huge", at % 3, huge)])
    time.sleep(3)
except Exception:
    traceback.print_exc()
    sys.exit(2)
print(f"the backup peaked at {cl.peak[1]} MiB, where its bound is {BOUND}")
sys.exit(int(cl.peak[1] > BOUND))
