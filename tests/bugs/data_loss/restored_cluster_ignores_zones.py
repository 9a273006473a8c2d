#!/usr/bin/env python3
# case: B415 mended
"""A cluster in the zones x, x, y and z is restored from its archive, and every node is started with its zone. Zone x
is cut off from the others, as if their copies were still travelling. A cluster made by `init` acknowledges nothing
then. The restored one acknowledges writes that are only in x, and the loss of x loses them.
Should: a write is acknowledged only once it is durable in two zones.
usage: restored_cluster_ignores_zones.py ABREAST [control]   (control: the second cluster is made by `init`)"""

import time

from zones_rig import Cluster, NoScene, main, wait_for

ZONES = {"a": "x", "b": "x", "c": "y", "d": "z"}
WRITES = 100


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cluster = Cluster(binary, ZONES)
    cluster.settle()
    archive = f"{cluster.dir}/archive"
    if (made := cluster.cli("backup", "b", archive))[0] != 0:
        raise NoScene(made[1])
    cluster.kill(*ZONES)
    for name in ZONES:
        cluster.wipe(name)
    cluster.url += "-2"
    members = ",".join(f"{name}={cluster.host(name)}:7100" for name in ZONES)
    how = ["init"] if control else ["restore", archive, "--dir", f"{cluster.dir}/a"]
    if (made := cluster.run(*how, "--coordinator", cluster.url, "--members", members))[0] != 0:
        raise NoScene(made[1])

    cluster.cut("ab", "cd")
    # The other zones start first, so the cluster never runs with fewer than three.
    for name in "cdab":
        cluster.start(name)
        time.sleep(0.7)
    if not (primary := wait_for(lambda: cluster.primary("ab"), 12)):
        cluster.heal()
        cluster.settle()
        return False, "zone x acknowledged nothing alone"
    saved = cluster.conn(primary).pipe([("SET", f"k{n}", n) for n in range(WRITES)]).count("OK")
    print(cluster.status(primary))
    cluster.kill("a", "b")
    cluster.heal()
    time.sleep(2)
    print(cluster.status("c"))
    return saved > 0, f"zone x acknowledged {saved} of {WRITES} writes while it was cut off from y and z"


main(scene)
