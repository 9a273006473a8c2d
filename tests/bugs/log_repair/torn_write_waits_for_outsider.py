#!/usr/bin/env python3
# case: B182 mended -- hung
"""n2 has left the sync set, and cannot get through its start. A power cut tears the primary's last write, which nobody was told of.
n0 and n1, the whole sync set, come back with sound disks. They elect nobody for as long as n2's process is there, and `status` only says that an election is under way.
full: n2's disk is full, reserve and all, so its start waits for room. This needs root, for unshare -m.
hung: n2's reads of its log hang. This needs cc.
Should: as after any restart, they ask about n2, and no more. There is a primary within seconds of the operator's word, though n2's process is still there (P126).
With `control` no write is torn.
usage: torn_write_waits_for_outsider.py ABREAST full|hung [control]   (exit 1: the bug shows)"""


import layout
from rewind import *
from waits import UNHEARD, resumes
from shim import built

if "full" in sys.argv and not os.environ.get("INSIDE"):
    sys.exit(subprocess.call(["unshare", "-m", sys.executable, "-u", *sys.argv], env={**os.environ, "INSIDE": "1"}))
HUNG = r"""
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *to, size_t size, off_t at) {
    char link[64], path[512] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    readlink(link, path, 511);
    if (strstr(path, "/n2/log/")) struck(), sleep(9999);
    return syscall(SYS_pread64, fd, to, size, at);
}
"""


class Mounted(Cluster):
    def start(s, i):
        if "full" in sys.argv and i == 2 and i not in s.p:
            os.mkdir(f"{s.dir}/n2")
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1g", "tmpfs", f"{s.dir}/n2"], check=True)
        super().start(i)

    def close(s):
        if "full" in sys.argv:
            subprocess.run(["umount", "-l", f"{s.dir}/n2"])
        super().close()


def tear(cl, mark):
    """Has the primary write a group that no backup gets, cuts the power, and loses the group's second block."""
    freeze(cl, 1)
    cl.conn(0).s.sendall(enc(("SET", "picture", mark)))
    end = time.time() + 5
    while not (paths := layout.segments_with(f"{cl.dir}/n0", mark[-64:])):
        assert time.time() < end
    stop(cl, 0, 1)
    if "control" not in sys.argv:
        with open(paths[0], "r+b") as log:
            os.pwrite(log.fileno(), bytes(4096), log.read().index(mark[-64:]) // 4096 * 4096)


def shows():
    cl = Mounted(sys.argv[1], 27580)
    assert cl.ready() == 0
    wait_for_sync_set(cl, 0, 1, 2)
    stop(cl, 2)
    wait_for_sync_set(cl, 0, 1)
    save(cl, "new")
    tear(cl, os.urandom(6000))
    if "full" in sys.argv:
        os.remove(f"{cl.dir}/n2/reserve")
        subprocess.run(["dd", "if=/dev/zero", f"of={cl.dir}/n2/other", "bs=1M"], capture_output=True)
    if "full" not in sys.argv:
        os.environ["LD_PRELOAD"] = built(HUNG)
    start(cl, 0, 1, 2)
    began = time.time()
    if "full" not in sys.argv and not resumes(cl, 1, UNHEARD):
        return True
    value = served(cl, max(3, began + 40 - time.time()))
    os.environ.pop("LD_PRELOAD", None)
    print(f"served {value} after {time.time() - began:.1f} s")
    if value is None:
        print(cl.cli("status", 1)[1], cl.cli("accept-loss", 1, "--yes")[1], cl.log(0, 5), cl.log(2, 3), sep="\n")
        cl.kill(2)
        began = time.time()
        print(f"with n2 stopped: served {served(cl, 20)} after {time.time() - began:.1f} s")
    return value != b"new"


judge(shows)
