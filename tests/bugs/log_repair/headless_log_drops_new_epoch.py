#!/usr/bin/env python3
# case: B206 mended
"""One write follows a switchover. In both logs its group loses its header, and so does its segment, but its batch is sound.
Each log's outline ended before the new epoch, so no search wanted the write, and `accept-loss` gave it up. Should: it is kept.
usage: headless_log_drops_new_epoch.py ABREAST   (exit 1: the bug shows; 2: the scene could not be set)"""


import layout
from rewind import *

cl, mark = Cluster(sys.argv[1], 27240, n=2), os.urandom(1000)


def shows():
    assert cl.ready() == 0
    save(cl, "old")
    assert cl.cli("switchover", 0, "--to", "n1")[0] == 0 and cl.primary() == 1
    assert cl.conn(1)("MSET", "picture", mark, "balance", "new") == "OK"
    stop(cl, 0, 1)
    for i in 0, 1:
        (path,) = layout.segments_with(f"{cl.dir}/n{i}", mark[:64])
        with open(path, "r+b") as log:
            for at in 0, log.read().index(mark[:64]) // 4096 * 4096:
                os.pwrite(log.fileno(), bytes(32), at)
    start(cl, 0, 1)
    if served(cl, 6) is None:
        print(cl.cli("accept-loss", 1, "--yes")[1])
    value = served(cl)
    print("served:", value)
    assert value is not None
    return value != b"new"


judge(shows)
