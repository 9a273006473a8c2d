# case: B576 mended
"""After a rolling restart that changes `--sentinel-name`, the Python package never reaches its cluster again.

The package takes no such name, and used to ask each node. Since B513 it keeps the first that it hears, and passes
over a node that gives another, even though that node shows the cluster's own id. Here an operator renames the service,
one node at a time. From then on every request of a running application raises `Unavailable`.

usage: python_disowns_renamed_cluster.py ABREAST [control]   (control: the name stays)
"""

import time

import abreast
import commands_rig as rig
from cluster import Cluster


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    session = abreast.Cluster([f"127.0.0.1:{nodes.base + i}" for i in range(3)]).session()
    session.set("album", "old")
    nodes.extra = [] if rig.IS_CONTROL else ["--sentinel-name", "albums"]
    for i in range(3):
        nodes.p[i].terminate()
        nodes.p[i].wait()
        nodes.start(i)
        primary = nodes.ready()
    assert nodes.conn(primary)("GET", "album") == b"old"
    time.sleep(6)
    try:
        session.set("album", "new")
    except abreast.Unavailable as error:
        return True, f"Unavailable: {error}"
    return False, "the write was taken"


rig.run(scene)
