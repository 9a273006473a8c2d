#!/usr/bin/env python3
# case: B205 mended
"""A write with a time to live comes while the primary has a lease. The backups' messages are then held for 0.65 s, so the lease lapses
while the write waits for a check of the clock. The first fix of B205 refused it, though a plain write waits for its commit and succeeds.
Should: it succeeds. It may have come too late for the lease, so it has several tries. Needs gcc.
usage: check_of_clock_outlasts_lease.py ABREAST   (exit 1: the bug shows)"""

from links import *


def main():
    cl, refusals = Linked(sys.argv[1]), 0
    for _ in range(8):
        cl.lead(0)
        time.sleep(1)
        with_deadline, plain = cl.conn(0), cl.conn(0)
        with_deadline("PING"), plain("PING")
        delays.update({(1, 0): 1000, (2, 0): 1000})
        with_deadline.s.sendall(enc(["SET", "lock", 1, "PX", 60000]))
        plain.s.sendall(enc(["SET", "key", 1]))
        time.sleep(0.65)
        delays.clear()
        replies = with_deadline.read(), plain.read()
        print(replies)
        if replies[0] == "OK":
            return 0
        refusals += replies[1] == "OK"
    return 1 if refusals == 8 else 2


try:
    sys.exit(main())
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
