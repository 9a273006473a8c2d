#!/usr/bin/env python3
# case: B192 mended
# case: B192 mended -- wholly
"""n2's wall clock is 5 s ahead, and for 5 s n1 hears nothing from the primary, though it goes on sending. All three nodes are up.
Should: deadlines are taken (P33, P114). With `right` all clocks are right. With `wholly` n1 hears nothing from n2 either.
usage: deaf_backup_refuses_deadlines.py ABREAST [right] [wholly]   (exit 1: the bug shows; needs gcc)"""

from links import *

try:
    cl = Linked(sys.argv[1], late={} if "right" in sys.argv else {2: -5})
    cl.lead(0)
    time.sleep(1)
    client, refused, end = cl.conn(0), [], time.monotonic() + 5
    delays[0, 1], delays[2, 1] = 1000, 1000 * ("wholly" in sys.argv)
    while time.monotonic() < end:
        sent = time.monotonic()
        if "clocks" in client("SET", "key", 1, "PX", 5000):
            refused.append((sent, time.monotonic()))
        time.sleep(0.01)
    span = refused[-1][1] - refused[0][0] if refused else 0
    print(f"{len(refused)} deadlines were refused, over {span:.1f} s")
    code = int(span > 1)
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
