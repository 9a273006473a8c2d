#!/usr/bin/env python3
# case: B153 mended
"""A bit flips in a batch that the primary still has in memory. Its disk has the batch too, and that copy is sound. The only backup
comes back with an empty folder. It refuses the batch, asks again, and is sent the same bytes for ever, so no write is saved.
Should: the backup catches up. Needs the right to write /proc/PID/mem.
usage: damaged_batch_in_memory_is_resent.py ABREAST [control]   (exit 1: the bug shows)
With `control` no bit flips."""

from rewind import *

cl, MARK = Cluster(sys.argv[1], 27860, n=2), os.urandom(16)


def flip(pid):
    flips = 0
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for line in open(f"/proc/{pid}/maps").readlines():
            span, mode = line.split()[:2]
            start, end = (int(it, 16) for it in span.split("-"))
            if mode.startswith("rw") and "/" not in line:
                data, at = os.pread(memory.fileno(), min(end - start, 256 << 20), start), -1
                while (at := data.find(MARK, at + 1)) >= 0:
                    flips += os.pwrite(memory.fileno(), bytes([MARK[0] ^ 1]), start + at)
    return flips


def shows():
    assert cl.ready() == 0
    save(cl, MARK), save(cl, "new")
    time.sleep(0.5)
    assert "control" in sys.argv or flip(cl.p[0].pid)
    stop(cl, 1)
    shutil.rmtree(f"{cl.dir}/n1")
    start(cl, 1)
    cl.ready(20)
    value = cl.conn(1)("GET", "balance")
    print("the backup answers:", value)
    return value != b"new"


judge(shows)
