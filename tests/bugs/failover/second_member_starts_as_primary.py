#!/usr/bin/env python3
# case: B181 mended
"""In a new cluster, each of the first member's syncs takes 0.25 s. The second member waits only 0.15 s for it to stand, and wins.
Should: "the first member starts as primary", says the contract. With `control` the syncs are not slowed. Needs cc.
usage: second_member_starts_as_primary.py ABREAST [control]   (exit 1: the bug shows; 2: the scene could not be set)"""

from rewind import *
from shim import built

SLOW_SYNCS = r"""
#include <sys/syscall.h>
#include <unistd.h>
int fsync(int file) { struck(), usleep(250000); return syscall(SYS_fsync, file); }
int fdatasync(int file) { struck(), usleep(250000); return syscall(SYS_fdatasync, file); }
"""


class SlowFirst(Cluster):
    def start(s, i):
        if i == 0 and "control" not in sys.argv:
            os.environ["LD_PRELOAD"] = built(SLOW_SYNCS)
        super().start(i)
        os.environ.pop("LD_PRELOAD", None)


def shows():
    cl = SlowFirst(sys.argv[1], 24780, n=2)
    primary = cl.primary(60)
    assert primary is not None
    print(f"the first primary is n{primary}\n{cl.log(0, 20)}\n{cl.log(1, 20)}")
    return primary != 0


judge(shows)
