#!/usr/bin/env python3
# case: B226 mended
# case: B226 mended -- down
# nodes may exit: one is removed from the cluster
"""In a cluster of three, the store of n1 is suspect. It still saves the log, so it counts as healthy, and `member remove` of n2 goes
through. The primary's store is then the only sound one, and the logs are trimmed: if its disk fails, no node can be elected.
Should: the removal is refused until n1 has been rebuilt. With `down`, n2 is stopped first, and has left the sync set.
usage: member_remove_leaves_one_store.py ABREAST [down]   (exit 1: the bug shows; 2: the scene could not be set)"""

import layout
from rewind import *

BASE = 27700


def until(is_done):
    end = time.time() + 30
    while not is_done():
        assert time.time() < end
        time.sleep(0.2)


def shows():
    cl = Cluster(sys.argv[1], BASE, n=3)
    assert cl.ready() == 0
    save(cl, 100)
    wait_for_sync_set(cl, 0, 1, 2)
    cl.kill(1)
    wait_for_sync_set(cl, 0, 2)
    layout.mark_store(f"{cl.dir}/n1", "suspect")
    cl.start(1)
    wait_for_sync_set(cl, 0, 1, 2)
    if "down" in sys.argv[2:]:
        cl.kill(2)
        wait_for_sync_set(cl, 0, 1)

    def is_suspect():
        return "the data on n1 differs" in cl.cli("status", 0)[1]

    def is_removed():
        return subprocess.run([cl.bin, "member", "remove", f"127.0.0.1:{BASE}", "n2"]).returncode == 0

    until(is_suspect)
    was_removed = is_removed()
    print(cl.cli("status", 0)[1])
    assert is_suspect()
    if was_removed:
        print("n2 was removed, and only n0 has a sound store")
        return True
    assert cl.cli("rebuild", 0, "n1")[0] == 0
    until(is_removed)
    cl.kill(0)
    shutil.rmtree(f"{cl.dir}/n0")
    cl.start(0)
    balance = served(cl, 30)
    assert balance is not None
    print("after the rebuild, the removal and the loss of n0's disk, the balance is", balance)
    return balance != b"100"


judge(shows)
