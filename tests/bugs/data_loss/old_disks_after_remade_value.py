#!/usr/bin/env python3
# case: B86 open -- recover
# case: B86 mended -- files recover
# case: B86 open
# case: B86 mended -- files
"""The coordinator loses its value, with the floor and the watermark, and is made anew. Two disks also go back, to a state that
is no older than the third node has heard of. The first election then loses their later writes without a word.
Should: the cluster stops and says why, or the write is there.
The disks go back as by a block-level snapshot. With `files` they are put back from file copies, which is noticed.
usage: old_disks_after_remade_value.py ABREAST [files]   (exit 1: the bug shows)"""

from rewind import *

if "files" in sys.argv:
    copy = copy_files


def shows():
    cl = Cluster(sys.argv[1], 27140)
    assert cl.ready() == 0
    save(cl, "old")
    stop(cl, 2)
    wait_for_sync_set(cl, 0, 1)
    copy(cl, "n0", "old0"), copy(cl, "n1", "old1")
    save(cl, "new")
    time.sleep(3)
    stop(cl, 0, 1)
    copy(cl, "old0", "n0"), copy(cl, "old1", "n1")
    remake_value(cl)
    start(cl, 0, 1, 2)
    print("served:", value := served(cl))
    return value not in (None, b"new")


judge(shows)
