#!/usr/bin/env python3
# case: B172 mended
"""n0 has a wrong value at rest, and n2 is a copy of n0. n1 leads, and n2 is down. `verify` stops n0, and cannot reach n2. The operator
starts n2, and once `status` shows it he trusts n1. n2 is still replaying towards that `verify`, so no digest of it is known to differ.
`trust` takes it for right, and has n1 and n3 forget the digests that would have shown it wrong a moment later. It serves the wrong value.
Should: "`trust b`: b's data is right: rebuild every node that differs from it". A node that was not compared is put in doubt.
With `down` n2 is started after `trust`, and with `patient` the operator waits until it has caught up. Those are the controls.
Needs the right to write /proc/PID/mem.
usage: trust_passes_uncompared_node.py ABREAST [down|patient]   (exit 1: the bug shows; 2: the scene could not be set)"""

import contextlib

from rewind import *
from wrong_value import RIGHT, WRONG, ScrubbedLast, plant

BASE = 27360


def until(holds):
    end = time.time() + 60
    while True:
        with contextlib.suppress(OSError, ValueError):
            if holds():
                return
        assert time.time() < end
        time.sleep(0.01)


def n2(cl):
    return json.loads(cl.conn(1)("ABREAST", "STATUS"))["members"][2]


def shows():
    cl = ScrubbedLast(sys.argv[1], BASE, n=4, extra=["--scrub-slice", "1KiB"])
    assert cl.ready() == 0
    for n in range(80):
        assert cl.conn(0)("SET", f"picture:{n}", os.urandom(1 << 18)) == "OK"
    assert cl.cli("verify", 0)[0] == 0
    plant(cl)
    assert cl.cli("rebuild", 0, "n2")[0] == 0
    until(lambda: cl.conn(2)("GET", "balance") == WRONG)
    until(lambda: cl.cli("switchover", 0, "--to", "n1")[0] == 0)
    cl.kill(2)
    for n in range(600):
        save(cl, os.urandom(1 << 18), f"picture:{n % 80}")
    print(cl.cli("verify", 1)[1])
    until(lambda: isinstance(cl.conn(0)("GET", "balance"), Err))
    if "down" not in sys.argv:
        cl.start(2)
        until(lambda: n2(cl)["reachable"] and n2(cl)["copied_from"])
        time.sleep(0.15)
        if "patient" in sys.argv:
            until(lambda: n2(cl)["store"].lower() != "sound")
    print(cl.cli("trust", 1, "n1")[1])
    if "down" in sys.argv:
        cl.start(2)
    until(lambda: cl.conn(0)("GET", "balance") == RIGHT)
    time.sleep(5)
    until(lambda: cl.conn(2)("GET", "balance") in (RIGHT, WRONG))
    print(cl.cli("status", 1)[1])
    print("the nodes answer", answers := [cl.conn(i)("GET", "balance") for i in range(4)])
    return WRONG in answers


judge(shows)
