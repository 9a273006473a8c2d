#!/usr/bin/env python3
# case: B203 mended -- sound
# case: B204 mended -- hopeless
"""A join of two damaged copies of a batch (B131) passes the checksum and is wrong. The cluster serves a value that nobody wrote.
The value is a list of counters. The damage is one bad data line: the top bit of one byte in each 64, in the two logs by turns.
XXH3 adds such flips up in 33 bits, not 64, so some of them cancel far more often than the join reckons. FIRST is a value for which they do.
hopeless: 21 rows, of which one is struck in both logs. No choice is right, but a wrong one passes XXH3.
sound: 16 rows, none in both. Every byte has a sound copy, and a wrong choice passes XXH3 as well as the right one.
Should: the value is the one that was written. In `hopeless` the cluster may stop and say so. With `control` the counters begin one later.
usage: wrong_join_is_accepted.py ABREAST hopeless|sound [control]   (exit 1: the bug shows)"""


import layout
from rewind import *

FIRST = 317463 + ("control" in sys.argv)
VALUE = b"".join(b"%d," % count for count in range(FIRST, FIRST + 200))
cl = Cluster(sys.argv[1], 27240, n=2)


def flip(i, rows):
    (path,) = layout.segments_with(f"{cl.dir}/n{i}", VALUE)
    with open(path, "r+b") as log:
        body = log.read().index(VALUE) - 12
        assert body % 4096 == 32 + 88, "the write has no batch to itself"
        for at in (body + 64 * row + 31 for row in rows):
            os.pwrite(log.fileno(), bytes([os.pread(log.fileno(), 1, at)[0] ^ 0x80]), at)


def shows():
    cl.ready()
    save(cl, VALUE, "album"), save(cl, "newer"), save(cl, "new")
    stop(cl, 0, 1)
    if "hopeless" in sys.argv:
        flip(0, range(0, 21, 2)), flip(1, [8, *range(1, 21, 2)])
    else:
        flip(0, range(0, 16, 2)), flip(1, range(1, 16, 2))
    start(cl, 0, 1)
    if served(cl, 10) is None:
        print("the cluster has stopped")
        return "sound" in sys.argv
    cl.ready()
    values = [cl.conn(i)("GET", "album") for i in range(2)]
    for i, value in enumerate(values):
        print(f"n{i}: wrong bytes at", [at for at in range(len(VALUE)) if value[at] != VALUE[at]], value[200:230])
    print("verify:", cl.cli("verify", cl.primary()))
    return values != [VALUE, VALUE]


judge(shows)
