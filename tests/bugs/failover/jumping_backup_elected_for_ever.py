#!/usr/bin/env python3
# case: B352 mended
"""Of four nodes, one backup's wall clock runs far too fast. The primary is stopped, as for a restart, and that backup
is elected. It never gets a lease and never hands over, so no node takes a write or serves a read, though two
healthy nodes are up. `abreast switchover` is refused as well.
Should (time.md): the cluster "tolerates one node whose clocks do anything at all", and with a clock that
"runs far too fast ... a primary hands over after 3 s".
usage: jumping_backup_elected_for_ever.py ABREAST [control]   (exit 1: the bug shows; control: no clock is wrong)"""

import time

from clocks_rig import Clocked, judge

PATIENCE = 60


def shows(binary: str, is_control: bool) -> object:
    cluster = Clocked(binary, 24100, n=4)
    assert cluster.ready() == 0
    cluster.ask("SET", "album", "there")
    if not is_control:
        cluster.run_fast(1, 400)  # n1 is the first in line.
    time.sleep(2)
    cluster.p[0].terminate()
    cluster.p[0].wait(30)
    began = time.monotonic()
    primary = cluster.primary(PATIENCE)
    if primary is not None:
        print(f"n{primary} took writes {time.monotonic() - began:.1f} s after n0 had stopped")
        return False
    print(cluster.cli("status", 2)[1])
    print("switchover:", cluster.cli("switchover", 2, "--to", "n2")[1])
    reads = [cluster.conn(i)("GET", "album")[:10] for i in (1, 2, 3)]
    print(f"no node has taken a write for {PATIENCE} s, and reads get {reads}")
    return True


judge(shows)
