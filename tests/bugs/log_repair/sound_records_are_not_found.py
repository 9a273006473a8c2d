#!/usr/bin/env python3
# case: B87 mended -- mute
# case: B87 mended -- slow
# case: B131 mended -- batch
# case: B131 mended -- last
# case: B131 mended -- headers
# case: B131 mended -- torn
# case: B131 mended -- unnoted
# case: B131 mended -- sudden
# case: B131 mended -- riddled
# case: B131 mended -- noise
# case: B131 mended -- neighbours
# case: B157 mended -- hung
# case: B157 mended -- stuck
# case: B150 mended -- late
# case: B150 mended -- reset
# case: B156 mended -- resets
# case: B156 mended -- endless
"""What B87 left. Both logs with the newest writes are damaged, each record has a sound copy, and the operator accepts the loss.
batch: two writes share a batch, and each log has one flipped bit, in a different one. The batch has one checksum.
last: each log has a flipped bit in the header of its last group, which then passes for a torn write.
headers: as `batch`, but n0's bit is in the batch's header.
torn: each log has a flipped bit in the records of its last group, in different places. Both look like torn writes.
unnoted: the same, and neither disk has noted yet that the group was committed.
sudden: the same, and the coordinator's watermark is as old, so nothing shows that it was.
riddled: the two copies of a batch have garbage in turns, at forty places.
noise: a value is random bytes, and so are a hundred of its sectors, each in one of the two logs.
neighbours: two batches in a row have a flipped bit in their headers, in each log at another byte.
mute: n0 has a hole, and can open no connections. n1's disk is an older copy, which has the record that n0 lacks.
late: as mute, and n1 takes half a second more to call back.
reset: as mute, but n0 can call. The connections of its search are reset for a second or two.
resets: as reset, but for 20 s, which is past the fifth try.
endless: as reset, but for good. Here the cluster should wait for the operator, and then go on from the older disk.
stuck: as mute, but n0 can call, and n1's reads hang. Here `status` should name n1, and so it should in `endless`.
hung: the logs of n1 and n2 have holes in turns. n0 is outside the sync set, has nothing that they lack, and its reads hang.
slow: the logs have holes in turns, and each node takes over two minutes to read its log for the other, as it does with a MiB of bad sectors.
Should: the last write is there. With `control` n1's log is spared, or the fault is left out. The last eight need cc.
usage: sound_records_are_not_found.py ABREAST batch|last|headers|torn|unnoted|sudden|riddled|noise|neighbours|mute|late|reset|resets|endless|stuck|hung|slow [control]   (exit 1: the bug shows)"""


import layout
from rewind import *
from shim import Shim

MUTE = "int connect(int fd, const void *to, unsigned size) { return errno = ENETUNREACH, -1; }"
LATE = r"""
int connect(int fd, const void *to, unsigned size) {
    if (on_thread("callback")) usleep(500000);
    return syscall(SYS_connect, fd, to, size);
}
"""
RESET = r"""
#include <time.h>
ssize_t recv(int fd, void *to, size_t size, int flags) {
    static time_t first;
    if (on_thread("restorer") && time(0) <= (first = first ?: time(0)) + 1) return errno = ECONNRESET, -1;
    return syscall(SYS_recvfrom, fd, to, size, flags, 0, 0);
}
"""
HUNG = r"""
ssize_t pread64(int fd, void *to, size_t size, off_t at) {
    if (on_thread("peer-in")) sleep(9999);
    return syscall(SYS_pread64, fd, to, size, at);
}
"""
SLOW = r"""
ssize_t pread64(int fd, void *to, size_t size, off_t at) {
    static __thread int has_slept;
    if (at == 0 && size > 4096 && on_thread("peer-in") && !has_slept++) sleep(125);
    return syscall(SYS_pread64, fd, to, size, at);
}
"""
cl = Cluster(sys.argv[1], 27240, n=3 if "hung" in sys.argv else 2)
marks, is_control = [os.urandom(1000) for _ in range(3)], "control" in sys.argv
shims = []


def flip(i, mark, place=lambda at: at):
    (path,) = layout.segments_with(f"{cl.dir}/n{i}", mark[:64])
    with open(path, "r+b") as log:
        at = place(log.read().index(mark[:64]))
        os.pwrite(log.fileno(), bytes([os.pread(log.fileno(), 1, at)[0] ^ 1]), at)


def batch():
    assert cl.conn(cl.primary()).pipe([("SET", "balance", mark) for mark in marks[:2]]) == ["OK", "OK"]
    save(cl, "newer"), save(cl, "new")
    stop(cl, 0, 1)
    for i in range(2 - is_control):
        flip(i, marks[i])
    start(cl, 0, 1)


def last():
    assert cl.conn(cl.primary())("MSET", "picture", marks[0], "balance", "new") == "OK"
    time.sleep(2.5)  # for the watermark
    stop(cl, 0, 1)
    for i in range(2 - is_control):
        flip(i, marks[0], lambda at: at // 4096 * 4096)
    start(cl, 0, 1)


def headers():
    save(cl, marks[0]), save(cl, "newer"), save(cl, "new")
    stop(cl, 0, 1)
    flip(0, marks[0], lambda at: at // 4096 * 4096 + 40)
    if not is_control:
        flip(1, marks[0])
    start(cl, 0, 1)


def torn(is_noted=True, before_start=lambda: None):
    if not is_noted:
        save(cl, "old")
        time.sleep(2.5)
        put_notes_back = hold_notes(cl)
    assert cl.conn(cl.primary())("MSET", "picture", marks[0], "balance", "new") == "OK"
    time.sleep(2.5)  # for the watermark
    stop(cl, 0, 1)
    for i in range(2 - is_control):
        flip(i, marks[0], lambda at: at + 100 + i)
    if not is_noted:
        put_notes_back()
    before_start()
    start(cl, 0, 1)


def sudden():
    save(cl, "old")
    time.sleep(2.5)
    copy(cl, "coord", "old-coord")
    torn(is_noted=False, before_start=lambda: copy(cl, "old-coord", "coord"))


def riddled():
    save(cl, marks[0]), save(cl, "newer"), save(cl, "new")
    stop(cl, 0, 1)
    for i in range(2 - is_control):
        for turn in range(i, 40, 2):
            flip(i, marks[0], lambda at: at + 100 + 20 * turn)
    start(cl, 0, 1)


def noise():
    save(cl, marks[0] + os.urandom(110_000)), save(cl, "newer"), save(cl, "new")
    stop(cl, 0, 1)
    for place, choice in enumerate(os.urandom(100)):
        (path,) = layout.segments_with(f"{cl.dir}/n{0 if is_control else choice % 2}", marks[0])
        with open(path, "r+b") as log:
            os.pwrite(log.fileno(), os.urandom(512), (log.read().index(marks[0]) // 512 + 4 + 2 * place) * 512)
    start(cl, 0, 1)


def neighbours():
    for value in *marks[:2], "newer", "new":
        save(cl, value)
    stop(cl, 0, 1)
    for i in range(2 - is_control):
        for mark in marks[:2]:
            flip(i, mark, lambda at: at // 4096 * 4096 + 50 + 20 * i)
    start(cl, 0, 1)


def start_with(shim, *nodes):
    shims.append(Shim(shim))
    os.environ["LD_PRELOAD"] = "" if is_control else str(shims[-1].library)
    start(cl, *nodes)
    del os.environ["LD_PRELOAD"]


def hole_and_old_disk():
    save(cl, marks[0]), save(cl, "old")
    freeze(cl, 1)
    copy(cl, "n1", "old-disk")
    cl.p[1].send_signal(signal.SIGCONT)
    save(cl, "newer"), save(cl, "new")
    stop(cl, 0, 1)
    copy(cl, "old-disk", "n1"), flip(0, marks[0])


def mute():
    hole_and_old_disk()
    cl.start(1)
    start_with(MUTE, 0)


def late():
    hole_and_old_disk()
    start_with(LATE, 1)
    start_with(MUTE, 0)


def reset():
    hole_and_old_disk()
    cl.start(1)
    start_with(RESET, 0)


def resets():
    hole_and_old_disk()
    cl.start(1)
    start_with(RESET.replace("+ 1)", "+ 20)"), 0)
    cl.primary(40)


def endless():
    hole_and_old_disk()
    cl.start(1)
    start_with(RESET.replace("+ 1)", "+ 9999)"), 0)


def stuck():
    hole_and_old_disk()
    start_with(HUNG, 1)
    cl.start(0)


def is_named():
    end = time.time() + 20
    while "fails or is slow on n1" not in cl.cli("status", 1)[1] and time.time() < end:
        time.sleep(0.2)
    return time.time() < end


def hung():
    cl.cli("switchover", 0, "--to", "n1")
    stop(cl, 0)
    wait_for_sync_set(cl, 1, 2)
    for value in *marks, "newer", "new":
        save(cl, value)
    stop(cl, 1, 2)
    flip(1, marks[0]), flip(2, marks[1]), flip(1, marks[2])
    start_with(HUNG, 0)
    time.sleep(1)
    start(cl, 1, 2)


def slow():
    for value in *marks, "newer", "new":
        save(cl, value)
    stop(cl, 0, 1)
    flip(0, marks[0]), flip(1, marks[1]), flip(0, marks[2])
    start_with(SLOW, 0, 1)


def shows():
    cl.ready()
    scenes = {scene.__name__: scene for scene in (batch, last, headers, torn, sudden, riddled, noise, neighbours, mute, late, reset, resets, endless, stuck, hung, slow)}
    {**scenes, "unnoted": lambda: torn(is_noted=False)}[sys.argv[2]]()
    if "stuck" in sys.argv:
        return not is_named()
    if "endless" in sys.argv:
        if served(cl, 20) is not None or not is_named():
            return True
        print(cl.cli("status", 1)[1], cl.cli("accept-loss", 1, "--yes")[1], sep="\n")
        return served(cl) != b"old"
    if served(cl, 150 if "slow" in sys.argv else 6) is None:
        print(cl.cli("accept-loss", 1, "--yes")[1])
    value = served(cl)
    print("served:", value and value[:20])
    return value != b"new"


def shows_with_its_fault():
    if shows():
        return True
    for shim in [] if is_control else shims:
        shim.assert_struck()
    return False


judge(shows_with_its_fault)
