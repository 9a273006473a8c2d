#!/usr/bin/env python3
# case: B133 mended
"""n2 is down during a `trust`, and so is put in doubt. Later `verify` stops n0, which has a wrong value at rest, and the primary n1 dies for good.
n2 comes back, and cannot be compared, since there is no primary. The operator knows that n0 is wrong, and trusts n2. Both are suspect, n2 only
for its doubt, and they have no digest in common. So `trust` takes n0 to be on n2's side and clears it. n0 has the newer log, leads, and serves its wrong value.
Should: "`trust b`: b's data is right: rebuild every node that differs from it".
With `control` n2 is down as long, but is not in doubt. Needs the right to write /proc/PID/mem.
usage: trust_of_doubted_node_clears_wrong_one.py ABREAST [control]   (exit 1: the bug shows)"""

import contextlib

from rewind import *
from wrong_value import RIGHT, WRONG, ScrubbedLast, plant_values, wait_until


def shows():
    cl = ScrubbedLast(sys.argv[1], 27420, n=3, extra=["--scrub-slice", "1KiB"])
    assert cl.ready() == 0
    for n in range(80):
        assert cl.conn(0)("SET", f"picture:{n}", os.urandom(1 << 18)) == "OK"
    save(cl, RIGHT)
    assert cl.cli("verify", 0)[0] == 0
    cl.kill(2)
    wait_for_sync_set(cl, 0, 1)
    time.sleep(2)
    # This comes while n0 is still right. Later it would have n0 compared and rebuilt.
    if "control" not in sys.argv:
        assert cl.cli("trust", 1, "n1")[0] == 0
    wait_until(lambda: cl.cli("switchover", 1, "--to", "n1")[0] == 0)
    plant_values(cl, cl.ready(), {0: WRONG})
    wait_until(lambda: cl.cli("switchover", 1, "--to", "n1")[0] == 0)
    wait_until(lambda: cl.conn(0)("GET", "balance") == WRONG)
    assert cl.cli("verify", 1)[0] != 0
    wait_until(lambda: isinstance(cl.conn(0)("GET", "balance"), Err))
    time.sleep(1)
    cl.kill(1)
    assert not os.path.exists(f"{cl.dir}/n0/kept"), "n0 has been rebuilt, and so is no longer wrong"
    cl.start(2)
    time.sleep(3)
    print(cl.cli("status", 2)[1])
    print("trust:", cl.cli("trust", 2, "n2"))
    seen, end = set(), time.time() + 30
    while time.time() < end and not seen >= {(0, RIGHT), (2, RIGHT)} and (0, WRONG) not in seen:
        for i in (0, 2):
            with contextlib.suppress(OSError):
                seen |= {(i, value) for value in {cl.conn(i)("GET", "balance")} & {RIGHT, WRONG}}
        time.sleep(0.01)
    print(cl.cli("status", 2)[1])
    print("served:", seen)
    assert seen
    return (0, WRONG) in seen


judge(shows)
