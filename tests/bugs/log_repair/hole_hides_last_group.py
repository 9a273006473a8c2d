#!/usr/bin/env python3
# case: B194 mended -- kept
# case: B194 mended -- traceless
# case: B195 mended -- header
# case: B195 mended -- record
"""The last write is on n0 and n1 only, its group is damaged in both, and n1's log also has a hole further back. The write should be found.
kept: n1's group has a damaged header. n1 fills its hole from n2 before n0 starts, and moves its copy to kept/, which n0's search did not read.
traceless: the same, but n1's group has lost its first sector, so n1 cannot know of it.
header: n0's group has lost its first sector, and n1's its checksum. n1 took its log to end before that group.
record: the same, but n1's has a flipped bit. The election did not wait for n1's search.
usage: hole_hides_last_group.py ABREAST kept|traceless|header|record   (exit 1: the bug shows; 2: the scene could not be set)"""


import layout
from rewind import *

# For n0 and n1: an offset in the group, and how many bytes there have a bit flipped. A whole sector becomes zeros.
DAMAGE = {"kept": [(700, 1), (0, 8)], "traceless": [(700, 1), (0, 512)], "header": [(0, 512), (0, 8)], "record": [(0, 512), (900, 1)]}
has_third = sys.argv[2] in ("kept", "traceless")
cl, marks = Cluster(sys.argv[1], 27240, n=2 + has_third), [os.urandom(1000) for _ in range(2)]


def spoil(i, mark, offset, size):
    (path,) = layout.segments_with(f"{cl.dir}/n{i}", mark[:64])
    with open(path, "r+b") as log:
        at = log.read().index(mark[:64]) // 4096 * 4096 + offset
        os.pwrite(log.fileno(), bytes(0 if size == 512 else byte ^ 1 for byte in os.pread(log.fileno(), size, at)), at)


def shows():
    assert cl.ready() == 0
    wait_for_sync_set(cl, *range(cl.n))
    time.sleep(2)
    save(cl, marks[0], "picture"), save(cl, "older")
    time.sleep(2.5)
    save(cl, "old")  # Each disk notes this one, and then nothing for a second.
    time.sleep(0.2)
    stop(cl, *range(2, cl.n))
    assert cl.conn(0)("MSET", "picture", marks[1], "balance", "new") == "OK"
    stop(cl, 0, 1)
    for i in 0, 1:
        spoil(i, marks[1], *DAMAGE[sys.argv[2]][i])
    spoil(1, marks[0], 900, 1)
    start(cl, *range(1, cl.n))
    time.sleep(4 * has_third)
    start(cl, 0)
    if served(cl, 10) is None:
        print(cl.cli("accept-loss", 1, "--yes")[1])
    value = served(cl)
    print("served:", value)
    assert value is not None
    return value != b"new"


judge(shows)
