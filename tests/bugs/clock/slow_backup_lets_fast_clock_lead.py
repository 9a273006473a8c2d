#!/usr/bin/env python3
# case: B213 mended
# case: B213 mended -- refusals
"""Three nodes are up. n2's wall clock is 1.5 s ahead, and all that n1 receives is 2 s late. The primary's clock and its link to n2 are fine.
Should: one wrong clock does not affect expiry (P33), no key ends early (P30), and no deadline is refused (P114).
usage: SCRIPT ABREAST [right | prompt] [refusals]   (exit 1: the bug shows; needs gcc)
Refusals count only with `refusals`.
Controls: with `right` all clocks are right, and with `prompt` no link is slow."""

from links import *

try:
    cl = Linked(sys.argv[1], late={} if "right" in sys.argv else {2: -1.5})
    cl.lead(0)
    client, refused, due = cl.conn(0), [], time.time() + 24
    assert client("SET", "lock", 1, "PXAT", int(due * 1000)) == "OK"
    slow_down([(0, 1), (2, 1)], 0 if "prompt" in sys.argv else 2)
    while client("EXISTS", "lock") != 0:
        if "clocks" in client("SET", "key", 1, "PX", 60000):
            refused.append(time.monotonic())
        time.sleep(0.01)
    early, span = due - time.time(), refused[-1] - refused[0] if refused else 0
    print(f"{len(refused)} deadlines were refused, over {span:.1f} s; a key ended {early:.2f} s early")
    code = int(early > 0.25 or span > 1 and "refusals" in sys.argv)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
