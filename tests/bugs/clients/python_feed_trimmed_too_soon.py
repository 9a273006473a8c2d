#!/usr/bin/env python3
# case: B347 mended
"""Both backups have had new disks, so only the primary's log reaches back to a consumer's position. The primary is
restarted, and the consumer polls meanwhile. The node is back well within the package's timeout.

The promise (clients/python/README.md): `Changes` "raises `abreast.Trimmed` if no node's log reaches back far enough",
and a node that is gone "is passed over, so a failover is only a pause". Needs redis-py.

usage: python_feed_trimmed_too_soon.py ABREAST [control]   (control: no restart)
"""

import os
import shutil
import sys
import time

import abreast
from clients_rig import no_scene
from cluster import Cluster

nodes = Cluster(sys.argv[1], 17300)
primary = nodes.ready()
store = abreast.Cluster([f"127.0.0.1:{nodes.base + i}" for i in range(3)])


def write_past_checkpoints() -> None:
    for i in range(300):
        store.session().set(f"album:{i}", os.urandom(500_000))
    time.sleep(3)


# The log's start has to go first, or a new disk would get the whole log and no copy.
write_past_checkpoints()
abreast.Changes(store).poll()
time.sleep(2)
saved = abreast.Changes(store).position
write_past_checkpoints()
for backup in {0, 1, 2} - {primary}:
    nodes.kill(backup)
    shutil.rmtree(f"{nodes.dir}/n{backup}")
    nodes.start(backup)
    time.sleep(2)
    nodes.ready()
    if not str(nodes.conn(backup)("CHANGES", saved)).startswith("TRIMMED"):
        no_scene("a backup still has the old log")

if "control" not in sys.argv:
    nodes.kill(primary)
    nodes.start(primary)
began = time.monotonic()
try:
    print(len(abreast.Changes(store, after=saved).poll()), "changes were listed")
except abreast.Unavailable as error:
    print("refused:", error)
except abreast.Trimmed:
    took = time.monotonic() - began
    nodes.ready()
    print(
        f"Trimmed was raised after {took:.1f} s, and {time.monotonic() - began:.1f} s in,",
        f"the same position lists {len(abreast.Changes(store, after=saved).poll())} changes",
    )
    sys.exit(1)
