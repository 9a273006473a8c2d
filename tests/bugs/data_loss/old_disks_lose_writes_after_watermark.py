#!/usr/bin/env python3
# case: B84 open
# case: B84 mended -- files
"""Writes after the last watermark are lost without a word, if both of their disks go back and no other node had heard from those.
That is about a second's worth, or, as here, all that was written while the coordinator was down.
Should: the cluster stops and says why, or the write is there.
The disks go back as by a block-level snapshot. With `files` they are put back from file copies, which is noticed.
usage: old_disks_lose_writes_after_watermark.py ABREAST [files]   (exit 1: the bug shows)"""

from rewind import *

if "files" in sys.argv:
    copy = copy_files


def shows():
    cl = Cluster(sys.argv[1], 27100, n=2)
    cl.ready()
    save(cl, "old")
    os.rename(f"{cl.dir}/coord", f"{cl.dir}/down")
    open(f"{cl.dir}/coord", "w").close()
    time.sleep(1)
    copy(cl, "n0", "old0"), copy(cl, "n1", "old1")
    save(cl, "new")
    stop(cl, 0, 1)
    os.remove(f"{cl.dir}/coord")
    os.rename(f"{cl.dir}/down", f"{cl.dir}/coord")
    copy(cl, "old0", "n0"), copy(cl, "old1", "n1")
    start(cl, 0, 1)
    print("served:", value := served(cl))
    return value not in (None, b"new")


judge(shows)
