#!/usr/bin/env python3
# case: B209 mended
"""What one backup sends to the primary takes 0.5 s, and the primary's wall clock is as much behind. A lock of 1 s allows for the lag
that this may hide. The link stays slow, so the clock never makes that up, and the lock lasts 1.4 s (P33).
usage: slow_link_lengthens_lock.py ABREAST [right | quick]   (exit 1: the bug shows; needs gcc)
Controls: `right` has right clocks, and `quick` no slow link."""

from links import *

TTL, DELAY = 1, 0.5
try:
    cl = Linked(sys.argv[1], late={} if "right" in sys.argv else {0: DELAY})
    cl.lead(0)
    slow_down([(1, 0)], DELAY * ("quick" not in sys.argv))
    time.sleep(13)
    sent = take_lock(cl, 0, TTL)
    at, _, _ = second_holder(cl, [0])
    print(f"a lock of {TTL} s had a second holder after {at - sent:.2f} s")
    code = int(at - sent > TTL * 1.05 + 0.2)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
