#!/usr/bin/env python3
# case: B3 mended -- epoch
# case: B85 mended -- stale
# case: B85 mended -- stale files
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""The coordinator is put back to an old value, and one disk is lost. The nodes of the old sync set start first. None of them
has seen a later value, so they elect a primary and serve old data.
  stale   That lasts until a node that knows better starts.
  epoch   The true history had one election since. The others' epoch then has the same number, so the nodes that hold the
          acknowledged write took it for a fork's, moved it to kept/, and joined. Nothing stopped.
Should: no node shows the old value; with `epoch`, once all have started.
The coordinator goes back as by a block-level snapshot. With `files` it is put back from a file copy, which is noticed.
usage: unaware_nodes_serve_old_value.py ABREAST stale|epoch [files]   (exit 1: the bug shows)"""

from rewind import *

if "files" in sys.argv:
    copy = copy_files


def shows():
    cl = Cluster(sys.argv[1], 27120, n=4)
    assert cl.ready() == 0
    save(cl, "old")
    stop(cl, 2, 3)
    wait_for_sync_set(cl, 0, 1)
    time.sleep(1.5)
    stop(cl, 1)
    copy(cl, "coord", "snapshot")
    start(cl, 2, 3)
    wait_for_sync_set(cl, 0, 2, 3)
    if sys.argv[2] == "epoch":
        assert cl.cli("switchover", cl.ready())[0] == 0
    save(cl, "new")
    time.sleep(2)
    stop(cl, 0, 2, 3)
    shutil.rmtree(f"{cl.dir}/n0")
    copy(cl, "snapshot", "coord")
    start(cl, 0, 1)
    print("the first two serve:", value := served(cl))
    if sys.argv[2] == "epoch":
        start(cl, 2, 3)
        time.sleep(5)
        print("all four serve:", value := served(cl))
    return value not in (None, b"new")


judge(shows)
