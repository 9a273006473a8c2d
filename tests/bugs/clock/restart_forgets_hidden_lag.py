#!/usr/bin/env python3
# case: B188 mended
"""What one backup sends to the primary takes 0.5 s, and the primary's wall clock is as much behind. A lock is taken, all nodes are
killed and started again, and the link is clear. The hidden lag is forgotten, the clock steps, and the lock ends 0.5 s early (P30).
usage: restart_forgets_hidden_lag.py ABREAST [right | quick | one]   (exit 1: the bug shows; needs gcc)
Controls: `right` has right clocks, `quick` no slow link, and `one` restarts only the primary."""

from links import *

TTL, DELAY = 3, 0.5
try:
    cl = Linked(sys.argv[1], late={} if "right" in sys.argv else {0: DELAY})
    cl.lead(0)
    slow_down([(1, 0)], DELAY * ("quick" not in sys.argv))
    time.sleep(13)
    sent = take_lock(cl, 0, TTL)
    nodes = [0] if "one" in sys.argv else range(3)
    [cl.p[i].kill() for i in nodes], [cl.kill(i) for i in nodes]
    delays.clear()
    [cl.start(i) for i in nodes]
    at, i, first = second_holder(cl, range(3))
    print(f"n{i} served after {first - sent:.2f} s; a lock of {TTL} s had a second holder after {at - sent:.2f} s")
    code = 2 if first > sent + TTL - 0.4 and at > sent + TTL - 0.25 else int(at - sent < TTL - 0.25)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
