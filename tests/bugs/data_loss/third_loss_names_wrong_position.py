#!/usr/bin/env python3
# case: B202 mended
"""n0 and n1 save "new", and go down. A loss is accepted on n2 and n3, which write other things and go down too. n0 and n1 turn out to be alive,
and a second loss is accepted on them, so "new" is served again. When they go down again, `accept-loss` on n2 and n3 names a position past that write, and loses it.
Should: it names a position before the two histories part, as it does with `control`, which asks at the first loss.
usage: third_loss_names_wrong_position.py ABREAST [control]   (exit 1: the bug shows; 2: the scene could not be set)"""

import re

from rewind import *

cl = Cluster(sys.argv[1], 27240, n=4)


def go_on_with(*nodes):
    """Says after which position writes may be lost."""
    stop(cl, *[i for i in range(4) if cl.alive(i)]), start(cl, *nodes)
    assert served(cl, 2) is None
    code, text = cl.cli("accept-loss", nodes[0], "--yes")
    assert code == 0, text
    return int(re.search(r"after position (\d+)", text)[1])


def shows():
    assert cl.ready() == 0
    wait_for_sync_set(cl, 0, 1, 2, 3)
    save(cl, "old"), time.sleep(0.3), stop(cl, 2, 3)
    _, position = cl.conn(0).pipe([("SET", "balance", "new"), ("POSITION",)])
    if "control" not in sys.argv:
        go_on_with(2, 3)
        for number in range(10):
            save(cl, number, "other")
        go_on_with(0, 1)
    assert served(cl) == b"new"
    named, value = go_on_with(2, 3), served(cl)
    print(f'"new" is at position {position}; writes after {named} may be lost; served: {value}')
    return named >= position and value != b"new"


judge(shows)
