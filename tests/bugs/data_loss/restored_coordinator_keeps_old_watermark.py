#!/usr/bin/env python3
# case: B84 mended
"""Two nodes have the coordinator as their witness. It is restored from a copy while they run and no client writes.
The primary puts the metadata right, and `status` is clean. But it does not raise the watermark again, so the writes
since the copy have lost their witness. Both disks are then rolled back, and the cluster serves without one of them.
Should: the write is there, or the cluster stops. With `control` the coordinator is not restored.
usage: restored_coordinator_keeps_old_watermark.py ABREAST [control]   (exit 1: the bug shows)"""

import os
import time

from cluster import Cluster
from rewind import copy, copy_files, save, served, start, stop
from scenes import main
from zones_rig import wait_for


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(binary, 27100, n=2)
    cluster.ready()
    save(cluster, "old")
    # The folders come to rest.
    time.sleep(2.5)
    copy_files(cluster, "coord", "old-coord")
    for i in 0, 1:
        copy(cluster, f"n{i}", f"old{i}")
    save(cluster, "new")
    time.sleep(1.5)
    if not is_control:
        os.rename(f"{cluster.dir}/coord", f"{cluster.dir}/away")
        os.rename(f"{cluster.dir}/old-coord", f"{cluster.dir}/coord")
    time.sleep(12)
    status = cluster.cli("status", 0)[1]
    assert "Trouble" not in status, status
    stop(cluster, 0, 1)
    for i in 0, 1:
        copy(cluster, f"old{i}", f"n{i}")
    start(cluster, 0, 1)
    value = wait_for(lambda: served(cluster, 1) or "lost data" in cluster.cli("status", 0)[1], 30, "outcome")
    return value == b"old", "the cluster has stopped" if value is True else f"the cluster serves {value}"


main(scene)
