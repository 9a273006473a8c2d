#!/usr/bin/env python3
# case: B122 mended
"""The primary n0 holds a wrong value at rest. n2 is down, so `verify` finds a tie, and the right backup n1 stops serving. The operator
runs `trust n1`. It puts the absent n2 in doubt, and then fails, since n0 crashes before it is told. n0 restarts and leads again.
n2 comes back. Being in doubt it has no vote, and is compared only with the nodes that serve: with n0. So its right data is replaced by
a copy of n0's, and it serves the wrong value. Had nobody run `trust`, n1 and n2 would have outvoted n0.
Should: "if `trust` fails halfway, wrong data does not spread" (runbooks.md, Digests differ).
With `control` nobody runs `trust`. Needs the right to write /proc/PID/mem.
usage: half_a_trust_spreads_wrong_data.py ABREAST [control]   (exit 1: the bug shows)"""

import contextlib

from rewind import *
from wrong_value import WRONG, ScrubbedLast, plant


def shows():
    cl = ScrubbedLast(sys.argv[1], 27320, n=3, extra=["--scrub-slice", "1KiB"])
    assert cl.ready() == 0
    for n in range(80):
        assert cl.conn(0)("SET", f"picture:{n}", os.urandom(1 << 18)) == "OK"
    assert cl.cli("verify", 0)[0] == 0
    plant(cl)
    assert cl.conn(0)("GET", "balance") == WRONG
    cl.kill(2)
    wait_for_sync_set(cl, 0, 1)
    print(cl.cli("verify", 0)[1])
    end = time.time() + 30
    while not isinstance(cl.conn(1)("GET", "balance"), Err):
        assert time.time() < end

    # n0 hangs for a moment before it dies, which only makes the moment easy to hit.
    cl.p[0].send_signal(signal.SIGSTOP)
    crash = threading.Timer(1, cl.kill, [0])
    crash.start()
    if "control" not in sys.argv:
        print("trust:", outcome := cl.cli("trust", 1, "n1"))
        assert outcome[0] != 0
    crash.join()
    cl.start(0)
    cl.primary(5)
    cl.start(2)
    if "control" in sys.argv:
        time.sleep(2)
        cl.cli("verify", 0)
    value, end = None, time.time() + 10
    while value != WRONG and time.time() < end:
        with contextlib.suppress(OSError):
            value = cl.conn(2)("GET", "balance")
        time.sleep(0.05)
    print(cl.cli("status", 1)[1])
    print("n0, n1 and n2 answer", [cl.conn(i)("GET", "balance") for i in range(3)])
    return value == WRONG


judge(shows)
