#!/usr/bin/env python3
# case: B205 mended
"""The only backup freezes, and a write with a time to live comes while the primary still has a lease. No check of the clock can come.
The first fix of B205 held that write for 5 s. Should: it is refused after 3 s at most (P78).
It may come too late for the lease, or the machine may stall, so it has several tries, and each that is held has to take 4.5 s.
usage: check_of_clock_holds_write_too_long.py ABREAST   (exit 1: the bug shows)"""

from cluster import *


def main():
    cl, too_long = Cluster(sys.argv[1], 23240, n=2), 0
    for _ in range(5):
        primary = cl.ready()
        client, backup = cl.conn(primary), cl.p[1 - primary]
        client("PING")
        backup.send_signal(signal.SIGSTOP)
        os.waitpid(backup.pid, os.WUNTRACED)
        sent = time.monotonic()
        reply = client("SET", "lock", 1, "PX", 60000)
        held = time.monotonic() - sent
        backup.send_signal(signal.SIGCONT)
        print(f"{reply} after {held:.2f} s")
        if reply.startswith(("NOREPLICAS", "TRYAGAIN")) and held > 1:
            too_long += 1
            if held < 4.5 or too_long == 3:
                return int(held >= 4.5)
    return 2


try:
    sys.exit(main())
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
