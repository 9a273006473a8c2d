#!/usr/bin/env python3
# case: B140 mended -- empty
# case: B140 mended -- empty recover
# case: B140 mended -- damaged
# case: B140 mended -- damaged recover
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""What remained of B108. Two nodes serve on a restored value (B85), and the operator follows "etcd has lost its data". The two nodes of the true
history answer, but with `empty` folders, or with logs that are `damaged` in its first write. The cluster stops for the lost disks, and
names the end of the second history, though the first had acknowledged other writes at those positions.
Should: no acknowledged write through the printed position is lost.
usage: accept_loss_overlooks_lost_history.py ABREAST empty|damaged|control   (exit 1: the bug shows)"""

import re

import layout
from rewind import *


def write(cl, tag, count):
    replies = cl.conn(cl.primary()).pipe([("AT", 0, 0, "SET", f"{tag}{n}", f"{tag}{n}.") for n in range(count)])
    return {f"{tag}{n}": position for n, (position, _) in enumerate(replies)}


def spoil(folder, text):
    for path in layout.segments(folder):
        with open(path, "r+b") as log:
            if (at := log.read().find(text)) >= 0:
                os.pwrite(log.fileno(), b"X", at)


def shows():
    cl = Cluster(sys.argv[1], 27290, n=4)
    assert cl.ready() == 0
    stop(cl, 2, 3)
    wait_for_sync_set(cl, 0, 1)
    time.sleep(1.5)
    stop(cl, 1)
    copy(cl, "coord", "snapshot")
    start(cl, 2, 3)
    wait_for_sync_set(cl, 0, 2, 3)
    saved = write(cl, "first", 100)
    save(cl, "damage to a log's last write would pass for a torn one")
    time.sleep(2)
    stop(cl, 0, 2, 3)
    shutil.rmtree(f"{cl.dir}/n0")
    copy(cl, "snapshot", "coord")
    serve_old_value(cl)
    saved |= write(cl, "second", 300)
    for i in 1, 0:
        cl.p[i].terminate()
        cl.p[i].wait()
    for i in 2, 3:
        if sys.argv[2] == "empty":
            shutil.rmtree(f"{cl.dir}/n{i}")
        elif sys.argv[2] == "damaged":
            spoil(f"{cl.dir}/n{i}", b"first0.")
    remake_value(cl)
    start(cl, 0, 1, 2, 3)
    end = time.time() + 40
    while "unreachable" in (status := cl.cli("status", 1)[1]) or "after position" not in status:
        assert time.time() < end
        time.sleep(0.2)
    while (answer := cl.cli("accept-loss", 1, "--yes"))[0] != 0:
        assert time.time() < end
    print(answer[1])
    shown = int(re.search(r"Trouble: .*after position (\d+)", answer[1])[1])
    primary = cl.conn(cl.primary())
    lost = [position for key, position in saved.items() if position <= shown and primary("GET", key) is None]
    print(f"{len(lost)} acknowledged writes through position {shown} are lost")
    return bool(lost)


judge(shows)
