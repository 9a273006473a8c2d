#!/usr/bin/env python3
# case: B108 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""The coordinator is put back to an old value, and one disk is lost. The two nodes of the old sync set know no better, and take
writes (B85). Then the nodes that hold the true history start, halt, and stop the cluster. `status` and `accept-loss` now say that the
loss "may be any write after position N", where N is the end of the second history. But the two histories parted long before N, and
the acknowledged writes of the first, at positions far below N, are all given up.
Should: no acknowledged write through the printed position is lost (runbooks.md, Accepting a loss; B10).
With `control` the true history had no election after the snapshot. Its nodes then dissent, and the position is right.
usage: accept_loss_names_position_of_other_history.py ABREAST [control]   (exit 1: the bug shows)"""

import re

from rewind import *


def write(cl, tag, count):
    replies = cl.conn(cl.primary()).pipe([("AT", 0, 0, "SET", f"{tag}{n}", n) for n in range(count)])
    return {f"{tag}{n}": position for n, (position, _) in enumerate(replies)}


def shows():
    cl = Cluster(sys.argv[1], 27160, n=4)
    assert cl.ready() == 0
    stop(cl, 2, 3)
    wait_for_sync_set(cl, 0, 1)
    time.sleep(1.5)
    stop(cl, 1)
    copy(cl, "coord", "snapshot")
    start(cl, 2, 3)
    wait_for_sync_set(cl, 0, 2, 3)
    if "control" not in sys.argv:
        assert cl.cli("switchover", cl.ready())[0] == 0
    saved = write(cl, "first", 100)
    time.sleep(2)
    stop(cl, 0, 2, 3)
    shutil.rmtree(f"{cl.dir}/n0")
    copy(cl, "snapshot", "coord")
    serve_old_value(cl)
    write(cl, "second", 1000)
    start(cl, 2, 3)
    end = time.time() + 30
    while not (shown := re.search(r"Trouble: .*after position (\d+)", cl.cli("status", 1)[1])):
        assert time.time() < end
        time.sleep(0.2)
    time.sleep(1)
    code, output = cl.cli("accept-loss", 1, "--yes")
    print(output)
    assert code == 0
    shown = int(re.search(r"Trouble: .*after position (\d+)", output)[1])
    primary = cl.conn(cl.primary())
    lost = [position for key, position in saved.items() if position <= shown and primary("GET", key) is None]
    print(f"{len(lost)} acknowledged writes through position {shown} are lost", f"({lost[0]} to {lost[-1]})" if lost else "")
    return bool(lost)


judge(shows)
