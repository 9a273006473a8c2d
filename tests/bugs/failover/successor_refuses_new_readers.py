#!/usr/bin/env python3
# case: B246 mended
"""The primary is killed, and the failover takes over 0.9 s, here for slow syncs. From then until it is promoted, the successor refuses
the reads of every new connection, though it is fresh and serves the old ones. In a quick failover that lasts some
milliseconds, which this script lets pass.
Should: backups serve reads throughout a failover (P37). It needs cc.
usage: successor_refuses_new_readers.py ABREAST [MS A SYNC]   (exit 1: the bug shows; with 0 it passes)"""

import traceback

from cluster import *
from shim import built

SLOW = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    if (access(getenv("SLOW_SYNCS"), F_OK) == 0) struck(), usleep(MS * 1000);
    return syscall(SYS_fdatasync, fd);
}
"""


def main(scratch):
    ms = sys.argv[2] if sys.argv[2:] else 600
    os.environ.update(LD_PRELOAD=built(SLOW, MS=ms), SLOW_SYNCS=f"{scratch}/slow")
    cl = Cluster(sys.argv[1], 23360)
    assert cl.ready() == 0
    time.sleep(1)
    old = {i: cl.conn(i) for i in (1, 2)}
    assert [conn("GET", "k") for conn in old.values()] == [None, None]
    open(f"{scratch}/slow", "w").close()
    cl.kill(0)
    killed, refusals = time.time(), []
    while time.time() < killed + 1.7:
        for i in old:
            if isinstance(reply := cl.conn(i)("GET", "k"), Err) and old[i]("GET", "k") is None:
                refusals.append((round(time.time() - killed, 2), f"n{i}", reply))
        time.sleep(0.02)
    print(f"{len(refusals)} new connections were refused while an old one was served", *refusals[:1], *refusals[-1:])
    return int(bool(refusals) and refusals[-1][0] - refusals[0][0] > 0.1)


try:
    with tempfile.TemporaryDirectory() as folder:
        code = main(folder)
except Exception:
    traceback.print_exc()
    code = 2
sys.exit(code)
