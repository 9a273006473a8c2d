#!/usr/bin/env python3
# case: B259 mended
"""One connection's slow patterns delay the messages of all the subscribers of its node.
Should: as with a subscriber that reads slowly, the others wait for about a second at most.
usage: SCRIPT ABREAST   (exit 1: the bug shows)"""

import sys

from cluster import Cluster
from rewind import judge


def shows() -> bool:
    cluster = Cluster(sys.argv[1], 7400, n=2, memory="512MiB")
    primary = cluster.ready()
    publisher, slow = cluster.conn(primary), cluster.conn(1 - primary)
    assert slow("PSUBSCRIBE", *(f"*{'a' * 500}{nth}*" for nth in range(1024)))[2] == 1
    listener = cluster.conn(1 - primary, 5)
    listener("SUBSCRIBE", "news")
    publisher.pipe([["PUBLISH", "a" * 1024, "text"]] * 200 + [["PUBLISH", "news", "last"]])
    try:
        listener.read()
    except TimeoutError:
        print("the other subscriber has heard nothing after 5 s")
        return True
    return False


judge(shows)
