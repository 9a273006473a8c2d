#!/usr/bin/env python3
# case: B190 mended
# case: B190 mended -- barred
# case: B213 mended -- refusals
"""n2's wall clock is 1.8 s behind. All nodes stop, and n0 and n2 start again: they rightly refuse deadlines. Then n1 starts, and what it
sends to n0 takes 1.8 s. Its first readings have no echo and count as prompt, so n0 gives out a lock by a clock that lags, and notes no
hidden lag. The link clears, n0 steps, and the lock ends over 1 s early (P30).
usage: first_readings_count_as_prompt.py ABREAST [barred] [refusals] [right | prompt] [DELAY]   (exit 1: the bug shows; 2: the scene could not be set; needs gcc)
With `barred` n0's calls to n1 are refused too. Controls: with `right` all clocks are right, and with `prompt` no link is slow.
With `refusals` it is also a bug that no lock is given out while the link is slow (B213)."""

from links import *
from waits import go_on_without_the_others

TTL, DELAY = 6, float(sys.argv[-1]) if sys.argv[-1][0].isdigit() else 1.8
try:
    cl = Linked(sys.argv[1], late={} if "right" in sys.argv else {2: DELAY})
    cl.lead(0)
    cl.kill(1), time.sleep(3), cl.kill(0), cl.kill(2), time.sleep(DELAY + 1)
    cl.start(0), cl.start(2), go_on_without_the_others(cl, 0), cl.lead(0)
    client = cl.conn(0)
    print("before n1 starts:", client("SET", "probe", 1, "PX", 1000))
    delays[1, 0] = 0 if "prompt" in sys.argv else DELAY
    if "barred" in sys.argv:
        barred.add((0, 1))
    cl.start(1)
    clears, end = time.monotonic() + 12 * DELAY, time.monotonic() + 12 * DELAY + 9
    while (sent := time.monotonic()) and client("SET", "lock", "first", "NX", "PX", TTL * 1000) != "OK":
        assert sent < end
        if sent > clears:  # It may refuse while the link is slow, but no longer.
            delays.clear(), barred.clear()
        time.sleep(0.005)
    print(f"the cluster's clock lags by {time.time() + TTL - client('PEXPIRETIME', 'lock') / 1000:.2f} s")
    delays.clear(), barred.clear()
    at, i, first = second_holder(cl, range(3))
    print(f"a lock of {TTL} s had a second holder after {at - sent:.2f} s")
    code = int(at - sent < TTL - 0.25 or "refusals" in sys.argv and sent > clears)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
