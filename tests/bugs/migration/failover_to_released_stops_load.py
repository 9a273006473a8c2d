# no case: it needs a released program, in RELEASED_ABREAST
"""A plain import stops for good if the cluster fails over to a node of release 0.3.0 during the load.

usage: failover_to_released_stops_load.py ABREAST [control]      (needs RELEASED_ABREAST)

Halfway through an upgrade or a roll-back, the primary is new and its backups are of 0.3.0. The primary is killed while
a file is loaded. Each block has IMPORT ADD, which the next primary lacks, so the import gives up with part of the
keys. A second run is refused. The manual says that an import finds the new primary, and works with either release.

In the control all the nodes are new.
"""

import os
import time

from cluster import Cluster
from moving_rig import ABREAST, CLUSTER_PORT, IS_CONTROL, Import, Redis, no_scene, verdict, wait_for

nodes = Cluster(ABREAST, CLUSTER_PORT, memory="256MiB")
primary = nodes.ready()
nodes.bin = ABREAST if IS_CONTROL else os.environ["RELEASED_ABREAST"]
for backup in {0, 1, 2} - {primary}:
    nodes.kill(backup)
    nodes.start(backup)
    nodes.ready()
    time.sleep(2)
if nodes.ready() != primary:
    no_scene("the primary has changed")
redis = Redis(options=["--enable-debug-command", "yes"])
redis.pipe([["DEBUG", "POPULATE", 600_000], ["SAVE"]])
cluster = nodes.conn(primary)
importer = Import(redis.file)
wait_for(lambda: cluster("DBSIZE") > 0)
nodes.kill(primary)
code = importer.wait()
importer.show()
keys = nodes.conn(nodes.primary())("DBSIZE")
verdict(code or keys != 600_000, f"exit {code}; the cluster has {keys} of 600000 keys")
