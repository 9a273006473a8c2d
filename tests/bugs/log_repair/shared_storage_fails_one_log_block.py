#!/usr/bin/env python3
# case: B51 mended -- record
# case: B51 mended -- last
# case: B51 mended -- header
"""Storage that all nodes share fails to read one block of each log, after the checkpoint, while all else works. The nodes start
meanwhile, and each ends its log there. The cluster stays down though every byte can soon be read again.
Should: the nodes restore their logs by themselves. The block has a record, or the last record, or the segment's header. Needs cc.
usage: shared_storage_fails_one_log_block.py ABREAST record|last|header   (exit 1: the bug shows)"""

import glob

import layout
from rewind import *
from shim import built

SHIM = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <errno.h>
#include <stdlib.h>
#include <sys/stat.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t len, off64_t at) {
    static ssize_t (*real)(int, void *, size_t, off64_t);
    struct stat file;
    long long bad = atoll(getenv("BAD_OFFSET"));
    if (!real) real = dlsym(RTLD_NEXT, "pread64");
    if (at < bad + 4096 && bad < at + (off64_t)len && !fstat(fd, &file) && file.st_ino == atoll(getenv("BAD_INODE"))
        && !access(getenv("BAD_WHILE"), F_OK))
        return struck(), errno = EIO, -1;
    return real(fd, to, len, at);
}
"""


def shows():
    cl, place = Cluster(sys.argv[1], 27200, n=2), sys.argv[2]
    cl.ready()
    mark, fault = os.urandom(1000), f"{cl.dir}/fault"
    values = [b"old", mark] + ([] if place == "last" else [b"newer", b"new"])
    c = cl.conn(cl.primary())
    assert all(c("SET", "balance", value) == "OK" for value in values)
    stop(cl, 0, 1)
    open(fault, "w").close()
    for i in range(2):
        (path,) = layout.segments_with(f"{cl.dir}/n{i}", mark[:64])
        bad = 0 if place == "header" else open(path, "rb").read().index(mark[:64]) // 4096 * 4096
        extra = {"LD_PRELOAD": built(SHIM), "BAD_OFFSET": str(bad), "BAD_INODE": str(os.stat(path).st_ino), "BAD_WHILE": fault}
        os.environ.update(extra)
        cl.start(i)
        for name in extra:
            del os.environ[name]
    end = time.time() + 120
    while not all(glob.glob(f"{cl.dir}/n{i}/log.damaged/*.log") for i in range(2)):
        assert time.time() < end, "the logs were never ended"
        time.sleep(0.1)
    time.sleep(2)
    os.remove(fault)
    value = served(cl, 40)
    print("the last write is there" if value == values[-1] else f"served: {value}\n{cl.cli('status', 0)[1]}")
    return value != values[-1]


judge(shows)
