#!/usr/bin/env python3
# case: B183 mended
"""n1 once had bad sectors in its log. It set that file aside in kept/, caught up, and has been sound since, through several epochs.
Later a power cut tears the primary's last write, which nobody was told of. The first election waits while n1 reads those sectors again for the search.
Should: it does not read them, so that there is a primary within seconds (P43). With `control` no write is torn. It needs cc.
usage: torn_search_reads_old_bad_sectors.py ABREAST [control]   (exit 1: the bug shows)"""

import glob

import layout
from rewind import *
from shim import built

BAD = r"""
#include <errno.h>
#include <fcntl.h>
#include <sys/stat.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t size, off_t at) {
    struct stat file;
    if (at < LAST && FIRST < at + (off_t)size && !fstat(fd, &file) && file.st_ino == INODE) return struck(), close(creat(SIGN, 0600)), errno = EIO, -1;
    return syscall(SYS_pread64, fd, to, size, at);
}
"""


def tear(cl, mark):
    """Has the primary write a group that no backup gets, cuts the power, and loses the group's second block."""
    freeze(cl, 1, 2)
    cl.conn(0).s.sendall(enc(("SET", "picture", mark)))
    end = time.time() + 5
    while not (paths := layout.segments_with(f"{cl.dir}/n0", mark[-64:])):
        assert time.time() < end
    stop(cl, 0, 1, 2)
    if "control" not in sys.argv:
        with open(paths[0], "r+b") as log:
            os.pwrite(log.fileno(), bytes(4096), log.read().index(mark[-64:]) // 4096 * 4096)


def shows():
    cl, size = Cluster(sys.argv[1], 27660), 4096
    assert cl.ready() == 0
    wait_for_sync_set(cl, 0, 1, 2)
    save(cl, os.urandom(size + 20000), "picture"), save(cl, "older"), save(cl, "old")
    time.sleep(0.3)
    stop(cl, 1)
    (path,) = layout.segments(f"{cl.dir}/n1")
    os.environ["LD_PRELOAD"] = built(BAD, INODE=os.stat(path).st_ino, FIRST=16384, LAST=16384 + size, SIGN=f'"{cl.dir}/was-read"')
    wait_for_sync_set(cl, 0, 2)
    began = time.time()
    cl.start(1)
    while not glob.glob(f"{cl.dir}/n1/kept/*/*"):
        assert time.time() < began + 200
        time.sleep(0.2)
    print(f"n1 had mended itself after {time.time() - began:.0f} s")
    stop(cl, 1), start(cl, 1), cl.ready(), wait_for_sync_set(cl, 0, 1, 2)
    for to in "n2", "n0":
        assert cl.cli("switchover", 0, "--to", to)[0] == 0
        save(cl, "new"), cl.ready()
    wait_for_sync_set(cl, 0, 1, 2)
    assert cl.primary() == 0
    tear(cl, os.urandom(6000))
    os.remove(f"{cl.dir}/was-read")
    began = time.time()
    start(cl, 0, 1, 2)
    if served(cl, 8) is None:
        print(cl.cli("status", 0)[1])
    value, took = served(cl, 150), time.time() - began
    print(f"served {value} after {took:.1f} s; the sectors were read: {(was_read := os.path.exists(f'{cl.dir}/was-read'))}")
    return value != b"new" or was_read


judge(shows)
