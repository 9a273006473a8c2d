#!/usr/bin/env python3
# case: B51 mended
"""Storage that all nodes share fails to read one block of each store for 20 s, while all else works. No node can tell that
from a bad sector, so each sets its store aside, and the cluster stays down though every byte can be read again.
Should: the nodes take their stores back by themselves. Needs cc.
usage: shared_storage_fails_one_block.py ABREAST   (exit 1: the bug shows)"""

import layout
from cluster import *
import traceback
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


def get(i, seconds):
    try:
        return cl.conn(i, seconds)("GET", "marked")
    except OSError:
        return None


try:
    cl = Cluster(sys.argv[1], 24860, memory="1GiB")
    p, marked, fault = cl.ready(), os.urandom(8000), f"{cl.dir}/fault"
    c, end = cl.conn(p), time.time() + 120
    assert c("SET", "marked", marked) == "OK"
    while not all(layout.is_trimmed(f"{cl.dir}/n{i}") for i in range(3)):  # no log may have it all
        assert time.time() < end, "the logs were never trimmed"
        for _ in range(80):
            c("SET", "filler", os.urandom(1 << 20))
        cl.cli("verify", p)
        time.sleep(3)
    for i in range(3):
        cl.kill(i)
    for i in range(3):
        with open(layout.pool(f"{cl.dir}/n{i}"), "rb") as pool:
            bad, inode = pool.read().rindex(marked[:64]) // 4096 * 4096, os.fstat(pool.fileno()).st_ino
        extra = {"LD_PRELOAD": built(SHIM), "BAD_OFFSET": str(bad), "BAD_INODE": str(inode), "BAD_WHILE": fault}
        os.environ.update(extra)
        cl.start(i)
        for name in extra:
            del os.environ[name]
    cl.ready()
    open(fault, "w").close()
    for i in range(3):
        get(i, 0.5)
    time.sleep(20)
    os.remove(fault)
    print("set aside:", [os.path.exists(f"{cl.dir}/n{i}/kept") for i in range(3)])
except Exception:
    traceback.print_exc()
    sys.exit(2)
began = time.time()
while time.time() < began + 60:
    if all(get(i, 2) == marked for i in range(3)):
        print(f"every node served the value after {time.time() - began:.0f} s")
        sys.exit(0)
    time.sleep(0.5)
print(cl.cli("status", 0)[1])
sys.exit(1)
