#!/usr/bin/env python3
# case: B173 mended
"""What B156 left. n0's log has a hole. n1's disk is an older copy, which has the record that n0 lacks. n2 is outside the sync set.
For 15 s n0 and n1 cannot call each other, though n2 hears both. n0 takes n1 for gone, and says that its search is over. n2 sees
the whole sync set, and goes on from n1's shorter log, with no operator.
Should: the cluster waits for the link, and the last write is there. With `control` the link is whole. Needs cc.
usage: search_skips_unheard_node.py ABREAST [control]   (exit 1: the bug shows; 2: the scene could not be set)"""


import layout
from rewind import *
from shim import built

CUT = "".join(f"#include <{name}.h>\n" for name in ("errno", "netinet/in", "sys/syscall", "time", "unistd")) + r"""
int connect(int fd, const struct sockaddr *to, unsigned size) {
    static time_t first;
    if (ntohs(((struct sockaddr_in *)to)->sin_port) == PORT && time(0) <= (first = first ?: time(0)) + 15) return struck(), errno = ENETUNREACH, -1;
    return syscall(SYS_connect, fd, to, size);
}
"""
cl, mark = Cluster(sys.argv[1], 27240), os.urandom(1000)


def start_cut_off(i, other):
    library = built(CUT, PORT=cl.base + 10 + other)
    os.environ["LD_PRELOAD"] = "" if "control" in sys.argv else library
    cl.start(i)
    del os.environ["LD_PRELOAD"]


def shows():
    cl.ready()
    stop(cl, 2)
    wait_for_sync_set(cl, 0, 1)
    save(cl, mark), save(cl, "old")
    freeze(cl, 1)
    copy(cl, "n1", "old-disk")
    cl.p[1].send_signal(signal.SIGCONT)
    save(cl, "newer"), save(cl, "new")
    stop(cl, 0, 1)
    copy(cl, "old-disk", "n1")
    (path,) = layout.segments_with(f"{cl.dir}/n0", mark[:64])
    with open(path, "r+b") as log:
        os.pwrite(log.fileno(), bytes([mark[0] ^ 1]), log.read().index(mark[:64]))
    start_cut_off(0, 1), start_cut_off(1, 0), cl.start(2)
    value = served(cl, 40)
    print("served:", value)
    assert value is not None
    return value != b"new"


judge(shows)
