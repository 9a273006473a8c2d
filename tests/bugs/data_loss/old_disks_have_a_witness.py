#!/usr/bin/env python3
# case: B84 mended -- pair
# case: B84 mended -- down
# case: B84 mended -- frozen
# case: B84 mended -- late
# case: B86 mended -- late recover
"""Both disks of a write go back, as by block-level snapshots, after a power cut in the moment of its acknowledgement.
Nothing else had a record of it, so the cluster served without it.
  pair     The cluster has two nodes.
  down     It has three, of which one is down.
  frozen   It has four, of which two froze just before the write.
  late     It has three, of which one is 0.2 s late, and the coordinator is down. That one must give the write back.
With `recover` the coordinator loses its value too.
Should: the write is there, or the cluster stops and says why. With `control` the disks stay as they are.
usage: old_disks_have_a_witness.py ABREAST pair|down|frozen|late [recover] [control]   (exit 1: the bug shows)"""

import os
import signal
import sys
import threading
import time

from cluster import Cluster
from rewind import copy, freeze, judge, remake_value, save, served, start, stop, wait_for_sync_set


def shows() -> bool:
    mode = sys.argv[2]
    cl = Cluster(sys.argv[1], 27100, n={"pair": 2, "frozen": 4}.get(mode, 3))
    assert cl.ready() == 0
    wait_for_sync_set(cl, *range(cl.n))
    save(cl, "old")
    if mode == "down":
        stop(cl, 2)
        wait_for_sync_set(cl, 0, 1)
    # The folders come to rest.
    time.sleep(2.5)
    # The first write after a rest raises the watermark at once, so the snapshots must have it.
    save(cl, "old")
    time.sleep(0.2)
    for i in 0, 1:
        freeze(cl, i)
        copy(cl, f"n{i}", f"old{i}")
        cl.p[i].send_signal(signal.SIGCONT)
    if mode == "late":
        os.rename(f"{cl.dir}/coord", f"{cl.dir}/away")
        freeze(cl, 2)
        threading.Timer(0.2, cl.p[2].send_signal, [signal.SIGCONT]).start()
    else:
        freeze(cl, *([2, 3] if mode == "frozen" else []))
    save(cl, "new")
    stop(cl, *range(cl.n))
    if mode == "late":
        os.rename(f"{cl.dir}/away", f"{cl.dir}/coord")
    for i in [] if "control" in sys.argv else [0, 1]:
        copy(cl, f"old{i}", f"n{i}")
    if "recover" in sys.argv:
        remake_value(cl)
    start(cl, *range(cl.n))
    end = time.time() + 30
    while (value := served(cl, 1)) is None:
        if "lost data" in (status := cl.cli("status", 0)[1]):
            print(status)
            return mode == "late" or "control" in sys.argv
        assert time.time() < end
    print("served:", value)
    return bool(value != b"new")


judge(shows)
