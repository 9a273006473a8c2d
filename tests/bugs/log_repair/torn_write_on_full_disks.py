#!/usr/bin/env python3
# case: B184 mended
"""Another program has filled both nodes' disks. Each node has its reserve, and clients are deleting keys, as the documents advise. The power fails while both sync a group of
deletions, none of which was acknowledged. The disks have lost different blocks of it.
Should: there is a primary within seconds, with no operator (P43). With `control` the disks have room. It needs cc, and root for unshare -m.
The other program takes what comes free five times a second, until 1.5 s after the start.
usage: torn_write_on_full_disks.py ABREAST [control]   (exit 1: the bug shows)"""


import layout
import segments
from rewind import *
from shim import built

if not os.environ.get("INSIDE"):
    sys.exit(subprocess.call(["unshare", "-m", sys.executable, "-u", *sys.argv], env={**os.environ, "INSIDE": "1"}))
SYNCS = r"""
#include <stdio.h>
#include <stdlib.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    char link[64], path[512] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    readlink(link, path, 511);
    if (strstr(path, "/log/") && access(getenv("POWER_FAILS"), F_OK) == 0) struck(), sleep(9999);
    return syscall(SYS_fdatasync, fd);
}
"""


class Mounted(Cluster):
    is_filled = True

    def start(s, i):
        if i not in s.p:
            os.mkdir(f"{s.dir}/n{i}")
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", f"{s.dir}/n{i}"], check=True)
        super().start(i)

    def close(s):
        for i in s.p:
            subprocess.run(["umount", "-l", f"{s.dir}/n{i}"])
        super().close()


def fill(cl):
    """The other program takes whatever room there is."""
    for i in range(cl.n * ("control" not in sys.argv)):
        size = shutil.disk_usage(f"{cl.dir}/n{i}").used + (20 << 20)
        subprocess.run(["mount", "-o", f"remount,size={size}", f"{cl.dir}/n{i}"], check=True)
    while cl.is_filled and "control" not in sys.argv:
        for i in range(cl.n):
            try:
                with open(f"{cl.dir}/n{i}/other", "ab", buffering=0) as other:
                    while other.write(bytes(1 << 20)):
                        pass
            except OSError:
                pass
        time.sleep(0.2)


def shows():
    with tempfile.TemporaryDirectory() as scratch:
        os.environ.update(LD_PRELOAD=built(SYNCS), POWER_FAILS=f"{scratch}/fails")
        cl = Mounted(sys.argv[1], 27620, n=2)
        assert cl.ready() == 0
        keys = [os.urandom(40) for _ in range(500)]
        assert cl.conn(0)("MSET", *(word for key in keys for word in (key, 1))) == "OK"
        save(cl, "new")
        threading.Thread(target=fill, args=(cl,), daemon=True).start()
        time.sleep(3)
        print("SET:", reply := cl.conn(0)("SET", "more", 1), "DEL:", cl.conn(0)("DEL", keys.pop()))
        assert reply != "OK" or "control" in sys.argv, "the disks had room"
        open(f"{scratch}/fails", "w").close()
        cl.conn(0).s.sendall(enc(("DEL", *keys)))
        time.sleep(0.4)
        stop(cl, 0, 1)
        del os.environ["LD_PRELOAD"]
    for i in range(2):
        path = max(layout.segments(f"{cl.dir}/n{i}"))
        with open(path, "r+b") as log:
            *_, (_, _, batches) = segments.groups(log.read())
            last = (batches[-1].offset + batches[-1].size) // 4096
            os.pwrite(log.fileno(), bytes(4096), (last - 1 - i) * 4096)
    began = time.time()
    start(cl, 0, 1)
    time.sleep(1.5)
    cl.is_filled = False
    value = served(cl, 30)
    print(f"served {value} after {time.time() - began:.1f} s; free KiB {[shutil.disk_usage(f'{cl.dir}/n{i}').free >> 10 for i in range(2)]}")
    if value is None:
        print(cl.cli("status", 1)[1], cl.log(0, 2), cl.log(1, 2), sep="\n")
    return value != b"new"


judge(shows)
