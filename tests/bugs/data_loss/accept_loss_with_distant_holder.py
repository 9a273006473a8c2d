#!/usr/bin/env python3
# case: B245 mended
"""n0 and n1 have new disks, and n2 has the data and a round trip of 1 s. `accept-loss` is given to n0. The epoch goes to n2, which can
hold no lease. The command says that it did not finish, and a primary serves only after a further election.
Should: n0 leads and the command succeeds, as before B227. With `control` the link is quick.
usage: accept_loss_with_distant_holder.py ABREAST [control]   (exit 1: the bug shows; 2: the scene could not be set; needs gcc)"""

from links import Linked, slow_down
from rewind import *


def shows():
    cl = Linked(sys.argv[1], n=3)
    cl.lead(0)
    save(cl, 100)
    assert cl.cli("verify", 0)[0] == 0
    stop(cl, 0, 1)
    for i in 0, 1:
        shutil.rmtree(f"{cl.dir}/n{i}")
    start(cl, 0, 1)
    time.sleep(2)
    slow_down([(0, 2), (1, 2), (2, 0), (2, 1)], 0 if "control" in sys.argv else 0.5)
    time.sleep(6)
    code, text = cl.cli("accept-loss", 0, "--yes")
    print(text)
    assert served(cl, 30) == b"100"
    return code != 0


judge(shows)
