#!/usr/bin/env python3
# case: B216 mended
# case: B216 mended -- distant
"""The primary's clocks run 4.5% fast. True time is played by the backups' wall clocks, which are slowed by that much.
Should: one wrong clock does not affect expiry (P33), and no key ends over 250 ms early (P30).
usage: SCRIPT ABREAST [distant]   (exit 1: the bug shows; needs gcc)
With `distant` all that one backup receives is 0.5 s late."""

import links
from links import *

START, SLOW = int(time.time()), 0.045
links.SHIM = SHIM.replace("- LATE;", f"- (ME ? (long)({SLOW} * ((time->tv_sec - {START}) * 1e9 + time->tv_nsec)) : 0);")


def true_time():
    return START + (time.time() - START) * (1 - SLOW)


try:
    cl = Linked(sys.argv[1])
    cl.lead(0)
    slow_down([(0, 1), (2, 1)], 0.5 if "distant" in sys.argv else 0)
    client, early = cl.conn(0), []
    while time.time() < START + 16:
        due = true_time() + 1.5
        if client("SET", "lock", 1, "PXAT", int(due * 1000)) != "OK":
            time.sleep(0.05)
            continue
        while client("EXISTS", "lock") != 0:
            time.sleep(0.005)
        early.append(due - true_time())
    print(f"of {len(early)} keys, one ended {max(early):.2f} s early")
    code = int(max(early) > 0.25)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
