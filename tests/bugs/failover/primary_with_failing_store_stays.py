#!/usr/bin/env python3
# case: B33 mended -- reads
# case: B33 mended -- one
# case: B118 mended -- slow
# case: B118 mended -- all
"""The primary's store fails in ways that do not stop its checkpoints, beside three healthy backups.
  reads: reads of the store's file hang, so no write to a key that is not in memory is ever answered.
  one:   a single read hangs, while others end. Its request is never answered, and nothing says so.
  slow:  each write to that file takes 0.3 s, and the primary slows all writes down to that pace. They come ten at a time.
Should: the primary gives way within seconds, or writes go on at a good part of their pace.
  all:   every node's store is as slow as that. Should: the role stays where it is. Needs gcc.
usage: primary_with_failing_store_stays.py ABREAST [reads|one|slow|all]   (exit 1: the bug shows; 2: the scene could not be set)"""

from cluster import *
from shim import built

MODE = sys.argv[2] if len(sys.argv) > 2 else "reads"
KEYS = 3000
SOURCE = r"""
#define _GNU_SOURCE
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>

static int is_sick(const char *flag, int fd) {
    char link[32], path[512] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    return !access(flag, F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store/") && struck();
}
ssize_t pread64(int fd, void *bytes, size_t size, off64_t at) {
    while (is_sick(FOLDER "/reads", fd)) usleep(10000);
    if (is_sick(FOLDER "/one", fd) && !unlink(FOLDER "/one")) for (;;) pause();
    return syscall(SYS_pread64, fd, bytes, size, at);
}
ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t at) {
    if (is_sick(FOLDER "/slow", fd) || is_sick(FOLDER "/all", fd)) usleep(300000);
    return syscall(SYS_pwrite64, fd, bytes, size, at);
}
"""


class Sick(Cluster):
    def start(s, i):
        if i == 0 or MODE == "all":
            os.environ["LD_PRELOAD"] = built(SOURCE, FOLDER=f'"{s.dir}"')
        super().start(i)
        os.environ.pop("LD_PRELOAD", None)


def write_for(cl, seconds):
    """Returns the times of the acknowledgements."""
    end, acks, c, last = time.time() + seconds, [], None, None
    while time.time() < end:
        try:
            c = c or cl.conn(next((i for i in (1, 2, 3) if b"role:master" in cl.conn(i, 2)("INFO", "replication")), 0), 2)
            others = [("SET", random.randrange(KEYS), os.urandom(40_000)) for _ in range(9 if MODE in ("slow", "all") else 0)]
            last = c.pipe([*others, ("GETSET", random.randrange(KEYS), os.urandom(40_000))])[-1]
        except OSError:
            last = Err("no answer")
        if not isinstance(last, Err):
            acks.append(time.time())
        elif not last.startswith("TRYAGAIN"):
            c = None
        time.sleep(0.002)
    return acks


def main():
    cl = Sick(sys.argv[1], 24640, n=4)
    assert cl.ready() == 0
    c = cl.conn(0)
    for key in range(KEYS):
        while isinstance(reply := c("SET", key, os.urandom(40_000)), Err):
            assert reply.startswith("TRYAGAIN"), reply
            time.sleep(0.01)
    time.sleep(2)
    usual = len(write_for(cl, 5)) / 5 if MODE == "slow" else 0
    open(f"{cl.dir}/{MODE}", "w")
    end = time.time() + 40
    acks = write_for(cl, 40)
    times = [end - 20, *(ack for ack in acks if ack > end - 20), time.time()]
    stopped = sum(gap for gap in map(float.__sub__, times[1:], times) if gap > 1)
    print(f"{MODE}: {len(times) - 2} writes in the last 20 s, and none for {stopped:.0f} s of them")
    print(cl.cli("status", 1)[1])
    if MODE == "one":
        assert not os.path.exists(f"{cl.dir}/one"), "nothing was read"
        return int(stopped > 10 or cl.primary() == 0)
    if MODE == "all":
        return int(cl.primary() != 0)
    if MODE == "slow":
        print(f"before the fault there were {usual * 20:.0f}")
    return 1 if stopped > 10 or len(times) - 2 < usual * 20 / 3 else 0


try:
    outcome = main()
except Exception as error:
    print("could not set the scene:", repr(error))
    outcome = 2
sys.exit(outcome)
