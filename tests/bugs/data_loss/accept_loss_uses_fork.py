#!/usr/bin/env python3
# case: B88 mended
# case: B88 mended -- recover
# case: B88 mended -- unused
# case: B88 mended -- unused recover
"""A folder from a fork of the cluster has the cluster's id. Once the coordinator has forgotten that folder's epoch, as it has
after its value was made anew, it cannot be told from that of a member that was long away. If the other disks are lost,
`accept-loss` goes on with it, and serves a value that this cluster never had. `status` says that it could not be checked.
  unused  No node has run on the new value. Nothing that is left then says which of the two histories was the fork.
Should: the fork's value is not served, unless the operator names its folder.
usage: accept_loss_uses_fork.py ABREAST [unused] [recover]   (exit 1: the bug shows)"""

from rewind import *


def run_and_save(cl, value):
    start(cl, 0, 1)
    cl.ready()
    save(cl, value)
    stop(cl, 0, 1)


def shows():
    cl, folders = Cluster(sys.argv[1], 27180, n=2), ("coord", "n0", "n1")
    cl.ready()
    stop(cl, 0, 1)
    for folder in folders:
        copy(cl, folder, f"true-{folder}")
    run_and_save(cl, "fork")
    copy(cl, "n1", "fork")
    for folder in folders:
        copy(cl, f"true-{folder}", folder)
    steps = [lambda: remake_value(cl), lambda: run_and_save(cl, "true")]
    for step in reversed(steps) if "unused" in sys.argv else steps:
        step()
    shutil.rmtree(f"{cl.dir}/n0")
    copy(cl, "fork", "n1")
    start(cl, 0, 1)
    if served(cl, 8) is None:
        print(cl.cli("accept-loss", 0, "--yes")[1])
    print("served:", value := served(cl))
    if value is None and "unused" in sys.argv:
        if cl.cli("accept-loss", 0, "--yes", "--unchecked", "n0")[0] == 0:
            return True
        print(cl.cli("accept-loss", 0, "--yes", "--unchecked", "n1")[1])
        return served(cl) != b"fork"
    return value == b"fork"


judge(shows)
