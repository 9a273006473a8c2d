#!/usr/bin/env python3
# case: B227 mended
"""Of four nodes, n0 is gone, n1 has the newest writes in its log and a suspect store, n2 has a sound store and lacks only those writes,
and n3 has a new disk. `accept-loss` is given to n3, which makes itself the leader. It needs a copy, which n1 may not give, so the
command fails every time. An operator who then stops n1, to get on, gives up the writes that only n1 has.
Should: n2 is elected, whichever node is asked, and takes the rest of n1's log.
usage: accept_loss_elects_empty_node.py ABREAST   (exit 1: the bug shows; 2: the scene could not be set)"""

import layout
from rewind import *

BASE, WRITES = 27740, 200


def leader(cl):
    newest = max((name for name in os.listdir(f"{cl.dir}/coord") if name.isdigit()), key=int)
    return json.load(open(f"{cl.dir}/coord/{newest}"))["config"]["leader"]


def shows():
    cl = Cluster(sys.argv[1], BASE, n=4)
    assert cl.ready() == 0
    c = cl.conn(0)
    # Enough for the log's first segment to be given up, as in any cluster that has run for a while.
    for n in range(320):
        assert c("SET", f"picture:{n}", os.urandom(1 << 18)) == "OK"
    assert cl.cli("verify", 0)[0] == 0
    end = time.time() + 30
    while not layout.is_trimmed(f"{cl.dir}/n1"):
        assert time.time() < end
        time.sleep(0.1)
    stop(cl, 2, 3)
    wait_for_sync_set(cl, 0, 1)
    assert set(c.pipe([("SET", f"order:{n}", n) for n in range(WRITES)])) == {"OK"}
    stop(cl, 0, 1)
    layout.mark_store(f"{cl.dir}/n1", "suspect")
    shutil.rmtree(f"{cl.dir}/n3")
    start(cl, 1, 2, 3)

    end = time.time() + 60
    while (primary := cl.primary(1)) is None:
        assert time.time() < end
        print(cl.cli("accept-loss", 3, "--yes")[1])
        if leader(cl) == "n3" and cl.primary(5) is None:
            print("the epoch went to n3, which is empty, and there is no primary")
            return True
    c = cl.conn(primary)
    missing = sum(c("GET", f"order:{n}") != b"%d" % n for n in range(WRITES))
    print(f"n{primary} is the primary, and {missing} of {WRITES} acknowledged writes are missing")
    return missing > 0


judge(shows)
