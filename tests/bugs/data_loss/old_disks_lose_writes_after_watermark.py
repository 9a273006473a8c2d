#!/usr/bin/env python3
# case: B84 mended
# case: B84 mended -- files
"""Writes after the last watermark are lost without a word, if both of their disks go back and no other node had heard from those.
That is about a second's worth, or, as here, all that was written while the coordinator was down.
Should: that write is refused, and `status` says why. Once the coordinator is back it is saved. Two old disks then stop the cluster,
which says why, and the real ones bring the write back.
The disks go back as by a block-level snapshot. With `files` they are put back from file copies, and the coordinator goes back too,
so that nothing but the copies themselves shows it.
usage: old_disks_lose_writes_after_watermark.py ABREAST [files]   (exit 1: the bug shows)"""

from rewind import *
from waits import LOST_DATA, NO_WITNESS, says

is_files = "files" in sys.argv


def is_refused(cl, primary):
    first, second = (cl.conn(primary)("SET", "balance", "new") for _ in range(2))
    print("without the coordinator:", first, "|", second)
    return first.startswith(("UNCERTAIN", "NOREPLICAS")) and second.startswith("NOREPLICAS") and says(cl, primary, NO_WITNESS)


def shows():
    cl = Cluster(sys.argv[1], 27100, n=2)
    primary = cl.ready()
    save(cl, "old")
    os.rename(f"{cl.dir}/coord", f"{cl.dir}/down")
    open(f"{cl.dir}/coord", "w").close()
    time.sleep(1)
    copy(cl, "n0", "old-n0"), copy(cl, "n1", "old-n1"), copy(cl, "down", "old-coord")
    if not is_refused(cl, primary) or cl.conn(primary)("GET", "balance") != b"old":
        return True
    os.remove(f"{cl.dir}/coord")
    os.rename(f"{cl.dir}/down", f"{cl.dir}/coord")
    save(cl, "new")
    stop(cl, 0, 1)
    undoings = [put_back(cl, "old", "n0", "n1", copier=copy_files if is_files else copy), put_back(cl, "old", *["coord"] * is_files)]
    start(cl, 0, 1)
    if not says(cl, 0, LOST_DATA) or served(cl, 5) is not None:
        return True
    stop(cl, 0, 1)
    for undo in undoings:
        undo()
    start(cl, 0, 1)
    print("on the real disks:", value := served(cl))
    return value != b"new"


judge(shows)
