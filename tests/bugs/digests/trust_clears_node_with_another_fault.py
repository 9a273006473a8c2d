#!/usr/bin/env python3
# case: B145 mended
"""n0 and the primary n1 each have another wrong value at rest, and n3 is a copy of n1. `verify` stops n0, and also n2, which alone is right.
The scrub goes on, and 64 slices later the digest that showed the difference is no longer compared. That takes an hour, so here switchovers bring the slices.
The operator trusts n2. Both it and n0 are suspect, so `trust` takes them for one side, and clears n0, which serves its wrong value.
Should: "`trust b`: b's data is right: rebuild every node that differs from it".
With `control` the operator does not wait. Needs the right to write /proc/PID/mem.
usage: trust_clears_node_with_another_fault.py ABREAST [control]   (exit 1: the bug shows)"""

import contextlib

from rewind import *
from wrong_value import ScrubbedLast, plant_values

RIGHT, WRONG = b"1000000007654321", [b"9000000007654321", b"8000000007654321"]


def switch(cl, i):
    end = time.time() + 30
    while cl.cli("switchover", i, "--to", f"n{i}")[0] != 0:
        assert time.time() < end
        time.sleep(0.05)


def shows():
    cl = ScrubbedLast(sys.argv[1], 27480, n=4, extra=["--scrub-slice", "1KiB"])
    assert cl.ready() == 0
    for n in range(80):
        assert cl.conn(0)("SET", f"picture:{n}", os.urandom(1 << 18)) == "OK"
    assert cl.cli("verify", 0)[0] == 0
    switch(cl, 2)
    plant_values(cl, cl.ready(), dict(enumerate(WRONG)))
    switch(cl, 1)
    assert cl.cli("rebuild", 1, "n3")[0] == 0
    end = time.time() + 30
    while cl.conn(3)("GET", "balance") != WRONG[1]:
        assert time.time() < end
        time.sleep(0.05)
    shutil.rmtree(f"{cl.dir}/n3/kept")
    assert [cl.conn(i)("GET", "balance") for i in range(3)] == [*WRONG, RIGHT]
    print(cl.cli("verify", 1)[1])
    for n in range(0 if "control" in sys.argv else 70):
        switch(cl, (3, 1)[n % 2])
    time.sleep(1)
    assert all(isinstance(cl.conn(i)("GET", "balance"), Err) for i in (0, 2))
    print("trust:", cl.cli("trust", 2, "n2"))
    seen, end = set(), time.time() + 40
    while time.time() < end and not seen >= {(0, RIGHT), (2, RIGHT)} and (0, WRONG[0]) not in seen:
        for i in (0, 2):
            with contextlib.suppress(OSError):
                seen |= {(i, value) for value in {cl.conn(i)("GET", "balance")} & {RIGHT, *WRONG}}
        time.sleep(0.01)
    print(cl.cli("status", 2)[1])
    print("served:", seen)
    assert seen
    return any(value != RIGHT for _, value in seen)


judge(shows)
