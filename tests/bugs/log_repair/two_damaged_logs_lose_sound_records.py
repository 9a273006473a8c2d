#!/usr/bin/env python3
# case: B87 mended
"""Damage after the checkpoint ends a log, and the sound records behind it are set aside. Here both holders of the newest writes
have one flipped bit, in different records. The cluster stops and says so, but only `accept-loss` goes on, without the
writes after the later damage, though every record still has a sound copy.
Should: the last write is there.
usage: two_damaged_logs_lose_sound_records.py ABREAST   (exit 1: the bug shows)"""


import layout
from rewind import *


def shows():
    cl = Cluster(sys.argv[1], 27160, n=2)
    cl.ready()
    marks = [os.urandom(1000), os.urandom(1000)]
    for value in *marks, "newer", "new":
        save(cl, value)
    stop(cl, 0, 1)
    for i, mark in enumerate(marks):
        (path,) = layout.segments_with(f"{cl.dir}/n{i}", mark[:64])
        with open(path, "r+b") as log:
            os.pwrite(log.fileno(), bytes([mark[0] ^ 1]), log.read().index(mark[:64]))
    start(cl, 0, 1)
    if served(cl, 8) is None:
        print(cl.cli("accept-loss", 0, "--yes")[1])
    value = served(cl)
    assert value is not None
    print("served:", {marks[0]: "the first write", marks[1]: "the second write"}.get(value, value))
    return value != b"new"


judge(shows)
