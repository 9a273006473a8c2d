#!/usr/bin/env python3
# case: B207 mended -- cut 10
# case: B207 mended -- cut 32
# case: B207 mended -- holes 32
"""All three nodes die while they append one large value, each at another point of it. The write was never confirmed.
No join can succeed, since every copy lacks the end. The election waits while each node tries.
kill: the disks write 100 MB a second (this needs cc). All get SIGKILL at once, when each log shows the start of the value. No file is touched.
cut: the same state, made by hand, with a quarter, a half and three quarters of the value in the logs.
holes: as cut, and each log also lacks 300 blocks here and there, as after a power cut.
Should: a primary within 10 s (P126). With `control` the nodes die just after the write.
usage: large_torn_write_holds_up_restart.py ABREAST kill|cut|holes MIB [control] [patient]   (exit 1: the bug shows)"""

import random

import layout
from rewind import *
from shim import built

VALUE, is_control = os.urandom(int(sys.argv[3]) << 20), "control" in sys.argv
SLOW = r"""
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pwrite64(int fd, const void *from, size_t size, off_t at) {
    if (size > 1 << 20) size = 1 << 20, struck(), usleep(10000);
    return syscall(SYS_pwrite64, fd, from, size, at);
}
"""
if "kill" in sys.argv:
    os.environ["LD_PRELOAD"] = built(SLOW)
cl = Cluster(sys.argv[1], 27240, memory="1GiB", oom_mib=3000)
os.environ.pop("LD_PRELOAD", None)
cl.ready()


def logs(i):
    return layout.segments(f"{cl.dir}/n{i}")


def kill():
    client = cl.conn(cl.primary())
    client.s.sendall(enc(["SET", "video", VALUE]))
    left, end = {0, 1, 2}, time.time() + 5
    while left and time.time() < end:
        for i in list(left):
            if any(VALUE[:32] in open(path, "rb").read(256 << 10) for path in logs(i)):
                left.remove(i)
    stop(cl, 0, 1, 2)


def cut():
    put_notes_back = hold_notes(cl)
    copy(cl, "coord", "old-coord")
    assert cl.conn(cl.primary())("SET", "video", VALUE) == "OK"
    while any(cl.conn(i)("STRLEN", "video") != len(VALUE) for i in range(3)):
        time.sleep(0.005)
    stop(cl, 0, 1, 2)
    copy(cl, "old-coord", "coord")
    put_notes_back()
    for i in range(3):
        for path in logs(i):
            log = open(path, "rb").read()
            if VALUE[:32] in log and not is_control:
                os.truncate(path, (log.index(VALUE[:32]) + len(VALUE) * (i + 1) // 4) // 4096 * 4096)
                os.truncate(path, len(log))
                with open(path, "r+b") as file:
                    for block in random.Random(i).sample(range(2, len(VALUE) // 4096), 300 * ("holes" in sys.argv)):
                        os.pwrite(file.fileno(), bytes(4096), (log.index(VALUE[:32]) // 4096 + block) * 4096)


def shows():
    save(cl, "new")
    time.sleep(2.5)
    (kill if "kill" in sys.argv and not is_control else cut)()
    for i in range(3):
        log = b"".join(open(path, "rb").read() for path in logs(i))
        at = log.find(VALUE[:32])
        print(f"n{i} has {0 if at < 0 else len(log[at : at + len(VALUE)].rstrip(bytes(1))) * 100 // len(VALUE)}% of the value")
    began = time.time()
    start(cl, 0, 1, 2)
    value = served(cl, 330 if "patient" in sys.argv else 10)
    ticks = sum(int(it) for node in cl.p.values() for it in open(f"/proc/{node.pid}/stat").read().split()[13:15])
    print(f"served {value} after {time.time() - began:.1f} s, and {ticks / 100} s of CPU")
    if "patient" in sys.argv:
        print(cl.log(0, 12))
    return value != b"new"


judge(shows)
