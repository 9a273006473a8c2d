#!/usr/bin/env python3
# case: B191 mended
"""What the second mend of B172 left. n0 has a wrong value at rest, and n2 is a copy of n0. `verify` stops n0, which is switched off.
n2 is restarted before it has finished its digest, and so never gives it. n3 is restarted and rebuilt, so it has no state digest.
It is then trusted. n2 has matched "each" of no digests, is cleared, and serves the wrong value.
Should: n2 is put in doubt, as it is in the controls: `kept` (n3 is not rebuilt) and `other` (n1 is trusted).
With `old`, n3 is not rebuilt either, but 70 slices of the scrub have followed the `verify` before it is restarted.
usage: trust_of_rebuilt_node_clears_all.py ABREAST [old | kept | other]   (exit 1: the bug shows; 2: the scene could not be set; needs cc, and to write /proc/PID/mem)"""

import contextlib

from rewind import *
from wrong_value import WRONG, ScrubbedLast, plant
from shim import built

BASE = 27360
SLOW_READS = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t size, off_t at) {
    if (access(getenv("SLOW"), F_OK) == 0) struck(), usleep(300000);
    return syscall(SYS_pread64, fd, to, size, at);
}
"""


def until(holds):
    end = time.time() + 60
    while True:
        with contextlib.suppress(OSError, ValueError):
            if holds():
                return
        assert time.time() < end
        time.sleep(0.01)


def shows():
    cl = ScrubbedLast(sys.argv[1], BASE, n=4, extra=["--scrub-slice", "1KiB"])
    assert cl.ready() == 0
    for n in range(80):
        save(cl, os.urandom(1 << 18), f"picture:{n}")
    assert cl.cli("verify", 0)[0] == 0
    plant(cl)
    assert cl.cli("rebuild", 0, "n2")[0] == 0
    until(lambda: cl.conn(2)("GET", "balance") == WRONG)
    os.environ.update(LD_PRELOAD=built(SLOW_READS), SLOW=f"{cl.dir}/slow")
    cl.kill(2), cl.start(2)
    del os.environ["LD_PRELOAD"]
    cl.ready()
    until(lambda: cl.cli("switchover", 0, "--to", "n1")[0] == 0)
    time.sleep(1)
    open(f"{cl.dir}/slow", "w").close()
    threading.Timer(2, cl.kill, [2]).start()
    print(cl.cli("verify", 1)[1])
    until(lambda: "its digest differs" in cl.cli("status", 1)[1] and not cl.alive(2))
    cl.kill(0), cl.start(2)
    wait_for_sync_set(cl, 1, 2, 3)
    for to in [3, 1] * 35 if "old" in sys.argv else []:  # Each election is followed by a slice.
        until(lambda: cl.cli("switchover", 1, "--to", f"n{to}")[0] == 0)
        time.sleep(0.15)
    cl.kill(3), cl.start(3), cl.ready()
    if not {"kept", "old"} & set(sys.argv):
        assert cl.cli("rebuild", 1, "n3")[0] == 0
        until(lambda: "n3 was copied" in cl.cli("status", 1)[1])
        cl.ready()
    time.sleep(1)
    print("before:", cl.conn(2)("GET", "balance"))
    print(cl.cli("trust", 3, "n1" if "other" in sys.argv else "n3"))
    first = cl.conn(2)("GET", "balance")
    time.sleep(10)
    print(cl.cli("status", 1)[1])
    print("n2 answers", first, "and later", answer := cl.conn(2)("GET", "balance"))
    return answer == WRONG


judge(shows)
