#!/usr/bin/env python3
# case: B125 mended
"""A backup's disk hangs while no write comes, so nothing notices. Then the primary is killed, and that backup wins the election.
Its first record does not sync, so it steps down without having taken office. The sync set still has all four nodes, and a node
whose disk is stuck has no voice. So no further election is held, though it runs and two sound backups have every write.
Should: a sound backup takes over within seconds, as it does if that one happens to win at first. Needs gcc.
usage: hung_backup_elected.py ABREAST [control]   (exit 1: the bug shows)
With `control` the disk that hangs is that of the backup which stands last."""

from cluster import *
from shim import built

HUNG, PATIENCE = 3 if sys.argv[2:] else 1, 20
SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    char link[40], path[400] = {0};
    sprintf(link, "/proc/self/fd/%d", fd);
    readlink(link, path, sizeof path - 1);
    while (!strstr(path, "/coord/") && access(FOLDER "/hang", F_OK) == 0) struck(), usleep(10000);
    return syscall(SYS_fdatasync, fd);
}
"""


class Hanging(Cluster):
    def start(s, i):
        if i == HUNG:
            os.environ["LD_PRELOAD"] = built(SOURCE, FOLDER=f'"{s.dir}"')
        super().start(i)
        os.environ.pop("LD_PRELOAD", None)


def main():
    cl = Hanging(sys.argv[1], 24020, n=4)
    if cl.ready() != 0 or cl.conn(0)("SET", "key", "saved") != "OK":
        return 2
    time.sleep(1.5)
    open(f"{cl.dir}/hang", "w").close()
    time.sleep(5)
    cl.kill(0)
    killed = time.time()
    if (primary := cl.primary(PATIENCE)) is not None:
        print(f"n{primary} takes writes after {time.time() - killed:.1f} s")
        return 0
    print(f"no node has taken a write for {PATIENCE} s", cl.cli("status", 2)[1], sep="\n")
    return 1


sys.exit(main())
