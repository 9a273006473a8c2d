#!/usr/bin/env python3
# case: B187 mended
"""n0 is the primary and is cut off. n1 takes over; its wall clock is 0.4 s behind and what n2 sends it takes as long. It gives out a lock
and dies, as the network heals. n0 still says that it was the last to set deadlines, so n2 steps over the hidden lag (P30).
usage: former_primary_tells_stale_clock.py ABREAST [never | right]   (exit 1: the bug shows; needs gcc)
Controls: with `never` n0 hands over before it is cut off, so its `led` is not stale. With `right` all clocks are right."""

from links import *

TTL, DELAY = 3, 0.4
try:
    cl = Linked(sys.argv[1], late={} if "right" in sys.argv else {1: DELAY})
    cl.lead(0)
    time.sleep(1)
    if "never" in sys.argv:
        cl.lead(1)
        time.sleep(1)
    cut.add(0)
    time.sleep(4)
    for _ in range(20):
        if not isinstance(cl.conn(1)("DEL", "x"), Err):
            break
        cl.cli("switchover", 2, "--to", "n1"), time.sleep(0.5)
    slow_down([(2, 1)], DELAY)
    time.sleep(10)
    sent = take_lock(cl, 1, TTL)
    cut.add(1), cl.kill(1)  # its machine is gone, with what it had yet to send
    delays.clear(), cut.discard(0)
    at, i, first = second_holder(cl, [0, 2])
    print(f"n{i} served after {first - sent:.2f} s; a lock of {TTL} s had a second holder after {at - sent:.2f} s")
    code = 2 if first > sent + TTL - 0.4 and at > sent + TTL - 0.25 else int(at - sent < TTL - 0.25)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
