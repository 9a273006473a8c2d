#!/usr/bin/env python3
# case: B148 mended
"""Of three nodes, one is down. Another has lost its store, and saves the writes while its copy comes. The log takes all the room that the copy
does not claim, and the data grows by as much. Then that node is restarted. The next copy is larger, and does not fit beside a log that
cannot be trimmed. It never comes unless an operator steps in, and writes stop once the log has filled the disk.
Should: the copy arrives and writes go on, as they do in `control`, which has no restart. Needs root, for unshare -m.
usage: storeless_log_crowds_out_copy.py ABREAST [control]   (exit 1: the bug shows; 2: the scene could not be set)"""

import layout
from rewind import *


class Tight(Cluster):
    def start(s, i):
        if i == 1 and not os.path.exists(folder := f"{s.dir}/n1"):
            os.mkdir(folder)
            subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", folder], check=True)
        super().start(i)

    def close(s):
        for i in s.p:
            s.kill(i)
        subprocess.run(["umount", f"{s.dir}/n1"], capture_output=True)
        super().close()


def write(cl):
    return cl.conn(0)("SET", os.urandom(8), os.urandom(1 << 18))


def shows():
    cl = Tight(sys.argv[1], 27940, extra=["--rebuild-rate", "4MiB"])
    assert cl.ready() == 0
    assert {write(cl) for _ in range(800)} == {"OK"}
    assert cl.cli("verify", 0)[0] == 0
    time.sleep(3)
    stop(cl, 1)
    shutil.rmtree(layout.store(f"{cl.dir}/n1"))
    os.remove(f"{cl.dir}/n1/reserve")
    size = (shutil.disk_usage(f"{cl.dir}/n1").used >> 20) + 1150
    subprocess.run(["mount", "-o", f"remount,size={size}m", f"{cl.dir}/n1"], check=True)
    start(cl, 1)
    time.sleep(1)
    stop(cl, 2)
    end = time.time() + 60
    while "nearly full" not in write(cl):
        assert time.time() < end
    assert "installing" not in cl.log(1, 100), "the copy came too soon"
    if "control" not in sys.argv:
        time.sleep(2)
        stop(cl, 1)
        start(cl, 1)
    end, last_fit = time.time() + 200, time.time()
    while time.time() < last_fit + 10:
        assert time.time() < end
        if "installing" in cl.log(1, 100) and write(cl) == "OK":
            return False
        if "has no room" not in (status := cl.cli("status", 0)[1]):
            last_fit = time.time()
        time.sleep(0.5)
    print(f"{status}\nn1's disk has {size} MiB, and its log takes {cl.du(layout.log('n1'))}")
    return True


if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
judge(shows)
