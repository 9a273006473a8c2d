#!/usr/bin/env python3
# case: B196 mended
# case: B222 mended -- late
"""n0's last checkpoint is held up, so n1's is ahead, of a record that is then damaged in both logs. The power fails with one unacknowledged write on n0.
n0's search finds that the record is in no log, so n0 begins its log anew at the end of n1's, which strands its sound store. n1's disk then dies before n0 has a copy.
Should: `accept-loss` goes on from n0's store and its log up to the damage. Needs cc.
With `late`, the copy is slow, the power fails again, and n1 starts once n0 has gone back to its store. Should: writes go on (B222).
usage: search_strands_sound_store.py ABREAST [late]   (exit 1: the bug shows; 2: the scene could not be set)"""


import layout
from rewind import *
from shim import built

HOLD = r"""
#include <linux/fcntl.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int rename(const char *from, const char *to) {
    while (strstr(to, "n0/store/manifest") && !access(SIGN, F_OK)) struck(), usleep(10000);
    return syscall(SYS_renameat, AT_FDCWD, from, AT_FDCWD, to);
}
"""
HOLD_COPY = r"""
int open64(const char *path, int flags, int mode) {
    while (flags & O_CREAT && strstr(path, "n0/scratch/") && !access(SIGN ".copy", F_OK)) struck(), usleep(10000);
    return syscall(SYS_openat, AT_FDCWD, path, flags, mode);
}
"""
cl, marks = Cluster(sys.argv[1], 27240, n=2, memory="256MiB"), [os.urandom(1000) for _ in range(2)]
is_late = sys.argv[2:] == ["late"]


def logs_with(i, mark):
    return layout.segments_with(f"{cl.dir}/n{i}", mark[:64])


def wait_until(is_so):
    end = time.time() + 15
    while not is_so():
        assert time.time() < end
        time.sleep(0.01)


def stops_if_n1_is_late():
    assert cl.primary() == 1
    save(cl, "saved during the copy")
    stop(cl, 0, 1), cl.start(0)
    end = time.time() + 8
    while time.time() < end and "goes back" not in cl.log(0, 999):
        time.sleep(0.1)
    cl.start(1)
    value = served(cl, 8)
    print("served:", value)
    return value != b"saved during the copy"


def shows():
    cl.ready(), stop(cl, 0, 1)
    source = HOLD + HOLD_COPY if is_late else HOLD
    os.environ["LD_PRELOAD"] = built(source, SIGN=f'"{cl.dir}/hold"')
    start(cl, 0, 1), cl.ready(), cl.cli("switchover", 0, "--to", "n0")
    save(cl, "saved long ago")
    assert cl.cli("verify", 0)[0] == 0
    open(f"{cl.dir}/hold", "w").close()
    save(cl, marks[0], "picture")
    for _ in range(40):
        save(cl, os.urandom(1 << 20), "ballast")
    time.sleep(2)
    assert cl.primary() == 0
    freeze(cl, 1)
    cl.conn(0).s.sendall(enc(("SET", "picture", marks[1])))
    wait_until(lambda: logs_with(0, marks[1]))
    stop(cl, 0, 1), os.remove(f"{cl.dir}/hold")
    for i in 0, 1:
        with open(logs_with(i, marks[0])[0], "r+b") as log:
            os.pwrite(log.fileno(), bytes(512), log.read().index(marks[0][:64]))
    if is_late:
        open(f"{cl.dir}/hold.copy", "w").close()
    start(cl, 0, 1)
    wait_until(lambda: "the log is restored" in cl.log(0, 99))
    if is_late:
        return stops_if_n1_is_late()
    stop(cl, 1)
    shutil.rmtree(f"{cl.dir}/n1")
    cl.start(1)
    if served(cl, 5) is None:
        print(cl.cli("accept-loss", 0, "--yes")[1])
    value = served(cl)
    print("served:", value)
    assert value is not None
    return value != b"saved long ago"


judge(shows)
