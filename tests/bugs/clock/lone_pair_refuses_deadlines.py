#!/usr/bin/env python3
# case: B251 open
"""One of two nodes restarts with a wall clock that has gone 5 s ahead while it was down. Neither can tell which
clock is wrong, so deadlines are refused until it is set right.
Should: one wrong clock does not affect expiry.
usage: THIS ABREAST [right]   (exit 1: the bug shows; 2: the scene could not be set; needs gcc)
Control: with `right` its clock stays right."""

import sys

from links import Linked
from rewind import judge


def shows() -> bool:
    cluster = Linked(sys.argv[1], n=2)
    cluster.lead(0)
    assert cluster.conn(0)("SET", "lock", 1, "PX", 1000) == "OK"
    cluster.kill(1)
    cluster.late = {} if "right" in sys.argv else {1: -5}
    cluster.start(1)
    client = cluster.conn(cluster.ready())
    assert client("SET", "plain", 1) == "OK"
    reply = client("SET", "lock", 1, "PX", 1000)
    print(reply)
    assert reply == "OK" or "clocks disagree" in reply
    return bool(reply != "OK")


judge(shows)
