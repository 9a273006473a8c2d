#!/usr/bin/env python3
# case: B243 mended
"""Clients send PING and 500 small SETs with a time to live in one piece (27 kB), and close without reading. The PONG resets the connection during
the check of the clock, and the last requests never run. Should: all run, as they do with no time to live.
The backups are 40 ms away, unless `quick`. Needs gcc.
usage: hang_up_loses_tail.py ABREAST [quick]   (exit 1: the bug shows)"""

from links import *


def count_cut(cl, primary, name, more):
    batches = [[f"{name}:{len(more)}:{i:02}:{n:03}" for n in range(500)] for i in range(20)]
    for keys in batches:
        c = cl.conn(primary)
        c.s.sendall(b"".join(map(enc, [["PING"]] + [["SET", key, 1, *more] for key in keys])))
        c.f.close()
        c.s.close()
        time.sleep(0.01)
    time.sleep(1.5)
    counts = [cl.conn(primary)("EXISTS", *keys) for keys in batches]
    print(more, counts)
    return sum(count < 500 for count in counts)


def main():
    cl = Linked(sys.argv[1])
    primary = cl.ready()
    if "quick" not in sys.argv:
        slow_down([(a, b) for a in range(3) for b in range(3)], 0.02)
    cut_short = [count_cut(cl, primary, "a", more) for more in (["EX", 600], [])]
    return int(cut_short[0] >= cut_short[1] + 5)


try:
    sys.exit(main())
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
