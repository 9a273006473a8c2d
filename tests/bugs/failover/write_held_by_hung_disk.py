#!/usr/bin/env python3
# case: B70 mended
"""The only backup's disk hangs, while its heartbeats go on. So the primary keeps its lease, and a write never commits.
Should: after 30 s the write is `-UNCERTAIN`, what has read it is `-TRYAGAIN`, and the connection is closed (docs/reference/limits.md).
Needs gcc, for a small LD_PRELOAD.
usage: write_held_by_hung_disk.py ABREAST   (exit 1: the bug shows)"""

from cluster import *
from shim import built

SHIM = r"""
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int flush(int call, int fd) {
    while (access(getenv("HUNG"), F_OK) == 0) struck(), usleep(10000);
    return syscall(call, fd);
}
int fsync(int fd) { return flush(SYS_fsync, fd); }
int fdatasync(int fd) { return flush(SYS_fdatasync, fd); }
"""


class Hanging(Cluster):
    def start(s, i):
        os.environ.update(LD_PRELOAD=built(SHIM), HUNG=f"{s.dir}/hung-{i}")
        super().start(i)
        del os.environ["LD_PRELOAD"]


def main():
    cl = Hanging(sys.argv[1], 23260, n=2)
    p = cl.ready()
    c = cl.conn(p, 60)
    open(f"{cl.dir}/hung-{1 - p}", "w").close()
    began = time.time()
    try:
        replies = c.pipe([["INCR", "n"], ["GET", "n"], ["POSITION"]])
    except TimeoutError:
        print("no answer in 60 s")
        return 1
    print(f"after {time.time() - began:.1f} s:", replies)
    assert isinstance(replies[0], Err) and not replies[0].startswith("NOREPLICAS"), "no write was held"
    return int(not replies[0].startswith("UNCERTAIN") or not all(isinstance(r, Err) for r in replies) or c.f.read(1) != b"")


try:
    code = main()
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
