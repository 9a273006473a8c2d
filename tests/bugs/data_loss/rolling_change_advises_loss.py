#!/usr/bin/env python3
# case: B132 mended
"""Four nodes are restarted one at a time, with a new peer secret or a build with another peer protocol. The two that have been restarted
take the other two for gone, though those go on serving. Their `status` advises accepting the loss, and that gives up what has been written since.
Should: `status` says that the others run, no loss is accepted, and once all have been restarted every write is there.
usage: rolling_change_advises_loss.py ABREAST [EARLIER]   EARLIER: a build to upgrade from, in the place of a new secret   (exit 1: the bug shows)"""

from rewind import *

NEW, EARLIER = sys.argv[1], sys.argv[2:]


def change(cl, *nodes):
    cl.bin, os.environ["ABREAST_PEER_SECRET"] = NEW, ("old" if EARLIER else "new") * 8
    for i in nodes:
        cl.p[i].terminate()
        cl.p[i].wait()
        cl.start(i)


def shows():
    os.environ["ABREAST_PEER_SECRET"] = "old" * 8
    cl = Cluster([*EARLIER, NEW][0], 27460, n=4)
    assert cl.ready() == 0
    save(cl, "before")
    change(cl, 3, 2)
    wait_for_sync_set(cl, 0, 1)
    save(cl, "between")
    end = time.time() + 30
    while not any(it in (status := cl.cli("status", 2)[1]) for it in ("accept the loss", "another peer")):
        assert time.time() < end
    time.sleep(1)
    print(status := cl.cli("status", 2)[1])
    # The command line asks for this only if `status` offers it.
    print("ACCEPT-LOSS:", cl.conn(2, 30)("ABREAST", "ACCEPT-LOSS"))
    change(cl, 1, 0)
    value = served(cl, 30)
    print("served:", value)
    assert value
    return value != b"between" or "accept the loss" in status


judge(shows)
