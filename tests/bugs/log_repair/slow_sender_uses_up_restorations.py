#!/usr/bin/env python3
# case: B185 mended
"""n0's log has four holes. n1's disk is an older copy that has all of those records, but takes 3.2 s to read each for the search.
After each batch n0 meets 3 s of silence, restores that one, and starts again. With seventeen holes it would exit, and blame its disk.
Should: the log is restored with no operator, and without a start for each batch. With `control` n1's reads are quick. It needs cc.
usage: slow_sender_uses_up_restorations.py ABREAST [control]   (exit 1: the bug shows)"""


import layout
from rewind import *
from shim import Shim

SLOW = r"""
ssize_t pread64(int fd, void *to, size_t size, off_t at) {
    if (at > 0 && on_thread("peer-in")) usleep(3200000);
    return syscall(SYS_pread64, fd, to, size, at);
}
"""


def flip(cl, i, mark):
    (path,) = layout.segments(f"{cl.dir}/n{i}")
    with open(path, "r+b") as log:
        os.pwrite(log.fileno(), bytes([mark[0] ^ 1]), log.read().index(mark[:64]))


def shows():
    cl, marks = Cluster(sys.argv[1], 27640, n=2), [os.urandom(1000) for _ in range(4)]
    cl.ready()
    for mark in marks:
        save(cl, mark), save(cl, "between")
    save(cl, "old")
    freeze(cl, 1)
    copy(cl, "n1", "old-disk")
    cl.p[1].send_signal(signal.SIGCONT)
    save(cl, "newer"), save(cl, "new")
    stop(cl, 0, 1)
    copy(cl, "old-disk", "n1")
    for mark in marks:
        flip(cl, 0, mark)
    shim = Shim(SLOW)
    cl.start(0)
    os.environ["LD_PRELOAD"] = "" if "control" in sys.argv else str(shim.library)
    cl.start(1)
    del os.environ["LD_PRELOAD"]
    began = time.time()
    while (value := served(cl, 1)) is None and cl.alive(0) and time.time() < began + 200:
        pass
    restorations = cl.log(0, 9999).count("the log is restored")
    print(f"served {value} after {time.time() - began:.0f} s and {restorations} restorations. n0's exit: {cl.p[0].poll()}", cl.log(0, 2), sep="\n")
    if value != b"new" or restorations > 2:
        return True
    if "control" not in sys.argv:
        shim.assert_struck()
    return False


judge(shows)
