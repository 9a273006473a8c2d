#!/usr/bin/env python3
# case: B86 mended -- recover
# case: B86 mended -- files recover
# case: B86 mended
# case: B86 mended -- files
"""The coordinator loses its value, with the floor and the watermark, and is made anew. Two disks also go back, to a state that
is no older than the third node has heard of. The first election then loses their later writes without a word.
Should: the cluster stops, and asks whether a disk was put back. On the real disks it asks again, and then has the write.
The disks go back as by a block-level snapshot. With `files` they are put back from file copies, which stops it even if
the operator says that none was.
usage: old_disks_after_remade_value.py ABREAST [files] [recover]   (exit 1: the bug shows)"""

from rewind import *
from waits import LOST_DATA, NOTHING_WAS_PUT_BACK, RECOVERED, resumes, says

is_files = "files" in sys.argv


def shows():
    cl = Cluster(sys.argv[1], 27140)
    assert cl.ready() == 0
    save(cl, "old")
    stop(cl, 2)
    wait_for_sync_set(cl, 0, 1)
    copy(cl, "n0", "old-n0"), copy(cl, "n1", "old-n1")
    save(cl, "new")
    time.sleep(3)
    stop(cl, 0, 1)
    undo = put_back(cl, "old", "n0", "n1", copier=copy_files if is_files else copy)
    remake_value(cl, is_confirmed=False)
    start(cl, 0, 1, 2)
    print("on the old disks:", value := served(cl))
    if value is not None or not says(cl, 2, LOST_DATA if is_files else RECOVERED):
        return True
    if is_files and (cl.cli("resume", 2, NOTHING_WAS_PUT_BACK)[0] == 0 or served(cl, 1) is not None):
        return True
    stop(cl, 0, 1)
    undo()
    start(cl, 0, 1)
    return not resumes(cl, 2, RECOVERED) or served(cl) != b"new"


judge(shows)
