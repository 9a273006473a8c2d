#!/usr/bin/env python3
# case: B407 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""d and e are added, and save writes. Then the machines of a and b, with the coordinator, are rolled back to before
that, and go on. d and e start, and know better. But they only exit, as "not a member", and leave no word. So the
cluster serves on without the writes, and `status` shows no trouble.
Should: the cluster stops, and `status` names d and e, as it does if the old metadata lists them.
usage: new_member_cannot_object_to_rollback.py ABREAST [control]   (control: they were added before the snapshots)"""

import os
import signal
import time

import rewind
from zones_rig import Cluster, NoScene, main

WRITES = 100


def add_members(cluster: Cluster) -> None:
    for name in "de":
        cluster.zones[name] = None
        cluster.cli("member add", "a", f"{name}={cluster.host(name)}:7100")
        cluster.start(name)
    cluster.settle()


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cluster = Cluster(binary, dict.fromkeys("ab"))
    cluster.settle()
    if control:
        add_members(cluster)
        cluster.kill("d", "e")
    cluster.settle()
    time.sleep(1.5)
    for name in "ab":
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    for name in "a", "b", "coordinator":
        rewind.copy(cluster, name, f"{name}.old")
    for name in "ab":
        cluster.nodes[name].send_signal(signal.SIGCONT)

    if control:
        cluster.start("d")
        cluster.start("e")
    else:
        add_members(cluster)
    if cluster.conn(cluster.settle()).pipe([("SET", f"k{n}", n) for n in range(WRITES)]) != ["OK"] * WRITES:
        raise NoScene("writes were refused")
    time.sleep(1.5)
    cluster.kill(*"abde")

    for name in "a", "b", "coordinator":
        cluster.wipe(name)
        os.rename(f"{cluster.dir}/{name}.old", f"{cluster.dir}/{name}")
    for name in "ab":
        cluster.start(name)
    cluster.settle()
    for name in "de":
        cluster.start(name)
    time.sleep(5)
    troubles = cluster.facts("a").get("troubles")
    if not (primary := cluster.primary()):
        return False, f"the cluster has stopped: {troubles}"
    missing = cluster.conn(primary).pipe([("GET", f"k{n}") for n in range(WRITES)]).count(None)
    return missing > 0, f"{primary} serves without {missing} writes; troubles: {troubles}; d: {cluster.log('d', 1)}"


main(scene)
