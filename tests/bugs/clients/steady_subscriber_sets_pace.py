#!/usr/bin/env python3
# case: B261 mended
"""A subscriber reads just fast enough never to be a second behind the feed, which falls ever further behind the log.
Should: another subscriber of that node has its messages about a second after they were published.
usage: SCRIPT ABREAST   (exit 1: the bug shows)"""

import contextlib
import sys
import threading
import time

from cluster import Cluster
from rewind import judge

MESSAGES = 600


def shows() -> bool:
    cluster = Cluster(sys.argv[1], 7400, n=2, memory="256MiB")
    primary = cluster.ready()
    publisher, steady, other = cluster.conn(primary), cluster.conn(1 - primary), cluster.conn(1 - primary, 60)
    steady("SUBSCRIBE", "bulk")
    other("SUBSCRIBE", "news")

    def read_steadily() -> None:
        with contextlib.suppress(OSError):
            while steady.read():
                time.sleep(0.018)

    threading.Thread(target=read_steadily, daemon=True).start()
    for _ in range(MESSAGES):
        publisher("PUBLISH", "bulk", bytes(1 << 20))
    publisher("PUBLISH", "news", "last")
    published = time.monotonic()
    other.read()
    delay = time.monotonic() - published
    print(f"the other subscriber's message came {delay:.1f} s after it was acknowledged")
    return delay > 2.5


judge(shows)
