#!/usr/bin/env python3
# case: B160 mended
"""Of three nodes, one is down. Another has lost its store, and keeps room for its copy, so writes are refused. Then it and the primary are
restarted again and again under load. Some writes get through each time, until the copy no longer fits. Then it never comes unless an operator steps in.
Should: the copy still fits after 40 restarts, and writes do not keep getting through, as in `control`, which has none. Needs root, for unshare -m.
usage: restarts_use_up_room_for_copy.py ABREAST [control]   (exit 1: the bug shows; 2: the scene could not be set)"""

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


def load(cl, refused, taken):
    while not cl.done:
        try:
            conn = cl.conn(random.randrange(2), 4)
            while (reply := conn("SET", os.urandom(8), os.urandom(1 << 18))) == "OK":
                taken.set()
            if "nearly full" in reply:
                refused.set()
        except (OSError, ValueError):
            pass
        time.sleep(0.005)


def shows():
    cl = Tight(sys.argv[1], 24740, extra=["--rebuild-rate", "12MiB"])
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
    refused, taken, leaks = threading.Event(), threading.Event(), 0
    for _ in range(4):
        threading.Thread(target=load, args=(cl, refused, taken), daemon=True).start()
    assert refused.wait(60) and "installing" not in cl.log(1, 100)
    for count in range(40):
        if "control" not in sys.argv:
            stop(cl, 0, 1)
            start(cl, 0, 1)
        taken.clear()
        time.sleep(2.5)
        leaks += taken.is_set()
        if "installing" in cl.log(1, 1000):
            return False
        end = time.time() + 10
        while "has no room" in (status := cl.cli("status", 0)[1]):
            if time.time() > end:
                print(f"after {count + 1} restarts:\n{status}")
                return True
            time.sleep(0.5)
    # A few may, as the primary finds that its store will be smaller than it had reckoned.
    print(f"writes got through after {leaks} of {count + 1} restarts")
    return leaks > 5


if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
judge(shows)
