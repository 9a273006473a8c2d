#!/usr/bin/env python3
# case: B186 mended
"""One backup hears nothing from the primary, and what it sends there takes 1 s. The other backup's wall clock is 1 s behind. Messages with
no echo count as prompt, so the primary slews back with no hidden lag, and steps when the link clears: a lock ends 1 s early (P30).
usage: deaf_backup_counts_as_prompt.py ABREAST [barred | reset | hears | right] [DELAY]   (exit 1: the bug shows; needs gcc)
With `barred` the primary's calls to it are refused, and not just held. With `reset` they are ended once.
Controls: with `hears` the backup hears the primary, and with `right` all clocks are right."""

from links import *

TTL, DELAY = 3, float(sys.argv[-1]) if sys.argv[-1][0].isdigit() else 1.0
try:
    cl = Linked(sys.argv[1], late={} if "right" in sys.argv else {2: DELAY})
    cl.lead(0)
    slow_down([(1, 0)], DELAY)
    if "barred" in sys.argv:
        bar(0, 1)
    elif "reset" in sys.argv:
        bar(0, 1), barred.clear()
    elif "hears" not in sys.argv:
        delays[0, 1] = 1000
    time.sleep(20 * DELAY + 2)
    sent = take_lock(cl, 0, TTL)
    delays.clear()
    at, i, first = second_holder(cl, range(3))
    print(f"n{i} served after {first - sent:.2f} s; a lock of {TTL} s had a second holder after {at - sent:.2f} s")
    code = int(at - sent < TTL - 0.25)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
