#!/usr/bin/env python3
# case: B243 mended
"""Clients send MULTI, INCR, EXPIRE and EXEC in one piece, and close without reading. The first replies reset the connection while
EXEC waited for a check of the clock, so the block never ran. Should: it runs, as in Redis, and as one with no deadline does.
A stall of the machine may still lose some, so over half must be lost, three times. The backups are 40 ms away. Needs gcc.
usage: hang_up_loses_deadline_write.py ABREAST   (exit 1: the bug shows)"""

from links import *


def count_run(cl, primary, name, has_deadline):
    keys = [f"{name}:{has_deadline}:{n}" for n in range(20)]
    for key in keys:
        c, last = cl.conn(primary), ["EXPIRE", key, 600] if has_deadline else ["INCR", key]
        assert c("PING") == "PONG"
        c.s.sendall(b"".join(map(enc, [["MULTI"], ["INCR", key], last, ["EXEC"]])))
        c.s.recv(1, socket.MSG_PEEK)  # With a reply unread, closing always resets.
        c.f.close()
        c.s.close()
    time.sleep(1.5)
    count = cl.conn(primary)("EXISTS", *keys)
    print(f"{count} of 20 blocks ran, {'with' if has_deadline else 'without'} a deadline")
    return count


def main():
    cl = Linked(sys.argv[1])
    primary = cl.ready()
    slow_down([(a, b) for a in range(3) for b in range(3)], 0.02)
    for name in range(3):
        if count_run(cl, primary, name, True) >= 10:
            return 0
        assert count_run(cl, primary, name, False) == 20
    return 1


try:
    sys.exit(main())
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
