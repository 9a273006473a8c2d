#!/usr/bin/env python3
# case: B154 mended
"""A node's folder is moved by a tool that leaves holes for zeros, as `rsync -S` does. Its reserve then has its size and holds no room, and the node counts on it.
Should: "That space is really allocated".
usage: copied_reserve_is_hollow.py ABREAST   (exit 1: the bug shows)"""

from rewind import *


def becomes_real(path):
    end = time.time() + 20
    while time.time() < end:
        if os.path.exists(path) and 0 < (file := os.stat(path)).st_size <= file.st_blocks * 512:
            return True
        time.sleep(0.1)
    return False


def shows():
    cl = Cluster(sys.argv[1], 27600, n=2)
    reserve = f"{cl.dir}/n0/reserve"
    assert cl.ready() == 0 and becomes_real(reserve)
    stop(cl, 0, 1)
    os.rename(f"{cl.dir}/n0", f"{cl.dir}/old")
    subprocess.run(["cp", "-a", "--sparse=always", f"{cl.dir}/old", f"{cl.dir}/n0"], check=True)
    assert os.stat(reserve).st_blocks == 0
    start(cl, 0, 1)
    assert cl.ready() is not None
    return not becomes_real(reserve)


judge(shows)
