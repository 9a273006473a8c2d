#!/usr/bin/env python3
# case: B252 mended alone
"""The primary's wall clock is 0.35 s ahead, and ever since the nodes started, all that it sends has taken as long.
So no round trip shows that its clock is wrong. It gives out a lock, the links clear, and its clock is outvoted.
Should: a time to live lasts that long, within 5% and 0.1 s.
usage: THIS ABREAST [right]   (exit 1: the bug shows; 2: the scene could not be set; needs gcc)
Control: with `right` all clocks are right."""

import sys
import time

from links import Linked, delays, second_holder
from rewind import judge

TTL, DELAY = 1, 0.35


def shows() -> bool:
    delays.update({(0, 1): DELAY, (0, 2): DELAY})
    cluster = Linked(sys.argv[1], late={} if "right" in sys.argv else {0: -DELAY})
    cluster.lead(0)
    client = cluster.conn(0)
    sent = time.time()
    assert client("SET", "lock", "first", "NX", "PX", TTL * 1000) == "OK"
    delays.clear()
    # The lock began after the check of the clock, which took one round trip.
    began = time.monotonic() - (time.time() - sent) + DELAY
    lasted = second_holder(cluster, [0])[0] - began
    print(f"a lock of {TTL} s lasted {lasted:.2f} s")
    return bool(lasted > TTL * 1.05 + 0.2)


judge(shows)
