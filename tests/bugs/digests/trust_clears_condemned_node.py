#!/usr/bin/env python3
# case: B120 mended
"""n0's memory spoils a value, and it is condemned. While its new copy is on the way, the operator also has n2 rebuilt, whose data is
right. Then the primary n1 dies for good. No node is left that may lead, and `status` says to name the right one to `trust`.
`trust n2` takes every node with the same health as n2 for one on its side, unless their digests are known to differ. But `rebuild`
has erased n2's digests. So n0 is cleared too, and serves the very value for which it was condemned, with no trouble in `status`.
Should: "`trust b`: b's data is right: rebuild every node that differs from it"; a diverged node serves nothing and is not elected.
With `control` n2 is not rebuilt. Needs the right to write /proc/PID/mem.
usage: trust_clears_condemned_node.py ABREAST [control]   (exit 1: the bug shows)"""

import contextlib

from rewind import *
from wrong_value import RIGHT, WRONG, flip


def shows():
    # The slow copies stand for those of a large store.
    cl = Cluster(sys.argv[1], 27240, n=3, extra=["--rebuild-rate", "1MiB", "--scrub-slice", "1KiB"])
    assert cl.ready() == 0
    for n in range(80):
        assert cl.conn(0)("SET", f"picture:{n}", os.urandom(1 << 18)) == "OK"
    assert cl.cli("verify", 0)[0] == 0
    assert cl.conn(0)("SET", "balance", RIGHT) == "OK"
    time.sleep(0.5)
    flip(cl.p[0].pid)
    print(cl.cli("verify", 1)[1])
    end = time.time() + 30
    while "rebuilding" not in cl.cli("status", 1)[1]:
        assert time.time() < end
    assert cl.cli("switchover", 1, "--to", "n1")[0] == 0
    if "control" not in sys.argv:
        assert cl.cli("rebuild", 1, "n2")[0] == 0
    time.sleep(0.5)
    cl.kill(1)
    time.sleep(2)
    print(cl.cli("status", 2)[1])
    print("trust:", cl.cli("trust", 2, "n2"))
    seen, end = {0: set(), 2: set()}, time.time() + 6
    while time.time() < end:
        for i in seen:
            with contextlib.suppress(OSError):
                seen[i] |= {cl.conn(i)("GET", "balance")} & {RIGHT, WRONG}
        time.sleep(0.01)
    print(cl.cli("status", 2)[1])
    print("served:", seen, "and at the end", [cl.conn(i)("GET", "balance") for i in seen])
    assert seen[2]
    return WRONG in seen[0] | seen[2]


judge(shows)
