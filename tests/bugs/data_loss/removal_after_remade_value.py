#!/usr/bin/env python3
# case: B247 mended
# case: B247 mended -- recover
# nodes may exit: one is removed from the cluster
"""n2 is down with a sound store, and n1's is suspect. The coordinator's value is made anew, so it no longer shows that n2 has ever started.
`member remove` of n2 then goes through, and leaves one sound store.
Should: it is refused "unless another backup is healthy and has a sound store, even if the member is down". With `control` the value stays.
With `recover` it is rebuilt by `abreast recover`, which has replaced the recipe.
usage: removal_after_remade_value.py ABREAST [control|recover]   (exit 1: the bug shows; 2: the scene could not be set)"""

import layout
from rewind import *

BASE = 27700


def shows():
    cl = Cluster(sys.argv[1], BASE, n=3)
    assert cl.ready() == 0
    save(cl, 100)
    wait_for_sync_set(cl, 0, 1, 2)
    cl.kill(2)
    wait_for_sync_set(cl, 0, 1)
    stop(cl, 0, 1)
    layout.mark_store(f"{cl.dir}/n1", "suspect")
    if "control" not in sys.argv:
        remake_value(cl)
    start(cl, 0, 1)
    end = time.time() + 60
    while cl.primary(2) is None:
        assert time.time() < end
        cl.cli("accept-loss", 0, "--yes")
    was_removed = subprocess.run([cl.bin, "member", "remove", f"127.0.0.1:{BASE}", "n2"]).returncode == 0
    assert "the data on n1 differs" in cl.cli("status", 0)[1]
    return was_removed


judge(shows)
