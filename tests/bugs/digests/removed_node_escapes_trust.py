#!/usr/bin/env python3
# case: B124 mended
# nodes may exit: one is removed from the cluster
"""B22's scene: the primary holds a wrong value at rest, and the operator stops that machine. This time he also removes the member
before he trusts a backup. With every member up and in agreement, `trust` records nothing. When the machine is added again with its old
folder, it serves the wrong value, with no trouble in `status`.
Should: it serves nothing until it has been compared. "It holds too for a member that was removed, and is added again with its old folder."
With `control` the member is removed after `trust`. Needs the right to write /proc/PID/mem.
usage: removed_node_escapes_trust.py ABREAST [control]   (exit 1: the bug shows)"""

import contextlib

from rewind import *
from wrong_value import WRONG, ScrubbedLast, plant

BASE = 27360


def shows():
    cl = ScrubbedLast(sys.argv[1], BASE, n=3, extra=["--scrub-slice", "1KiB"])
    assert cl.ready() == 0
    for n in range(80):
        assert cl.conn(0)("SET", f"picture:{n}", os.urandom(1 << 18)) == "OK"
    assert cl.cli("verify", 0)[0] == 0
    plant(cl)
    assert cl.conn(0)("GET", "balance") == WRONG
    cl.kill(0)
    wait_for_sync_set(cl, 1, 2)
    cl.ready()
    at = f"127.0.0.1:{BASE + 1}"
    orders = [["member", "remove", at, "n0"], ["trust", at, "n1"]]
    if "control" in sys.argv:
        orders.reverse()
    for order in orders + [["member", "add", at, f"n0=127.0.0.1:{BASE + 10}"]]:
        subprocess.run([cl.bin, *order], check=True)
    cl.start(0)
    was_wrong, end = False, time.time() + 5
    while time.time() < end:
        with contextlib.suppress(OSError):
            was_wrong |= cl.conn(0)("GET", "balance") == WRONG
        time.sleep(0.005)
    print(cl.cli("status", 1)[1])
    print("n0, n1 and n2 answer", [cl.conn(i)("GET", "balance") for i in range(3)])
    return was_wrong


judge(shows)
