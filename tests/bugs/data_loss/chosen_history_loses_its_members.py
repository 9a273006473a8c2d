#!/usr/bin/env python3
# case: B408 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""The machines of a and b, with the coordinator, are rolled back to before d and e were added, and are told to go
on. c halts, and `status` names it. The operator keeps c's history, by "Choosing between two histories". But
`recover` on c's folder takes the members from the history that was given up, since its epoch is higher. So d and e
refuse to start, and the cluster goes on without the chosen history's newest writes, which they hold.
Should: the chosen history is kept whole.
usage: chosen_history_loses_its_members.py ABREAST [control]   (control: d and e were added before the snapshots)"""

import os
import signal
import time

import rewind
from waits import go_on_without_the_others
from zones_rig import Cluster, NoScene, main, wait_for

WRITES = 100


def add_members(cluster: Cluster) -> None:
    for name in "de":
        cluster.zones[name] = None
        cluster.cli("member add", "a", f"{name}={cluster.host(name)}:7100")
        cluster.start(name)
    cluster.settle()


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cluster = Cluster(binary, dict.fromkeys("abc"))
    cluster.settle()
    if control:
        add_members(cluster)
        cluster.kill("d", "e")
    cluster.kill("c")
    cluster.settle()
    time.sleep(1.5)
    for name in "ab":
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    time.sleep(0.05)
    for name in "a", "b", "coordinator":
        rewind.copy(cluster, name, f"{name}.old")
    for name in "ab":
        cluster.nodes[name].send_signal(signal.SIGCONT)

    if not control:
        add_members(cluster)
    for name in "cde" if control else "c":
        cluster.start(name)
    cluster.settle()
    cluster.cli("switchover", "a", "--to", "b")
    time.sleep(0.5)
    cluster.kill("c")
    if cluster.conn(cluster.settle()).pipe([("SET", f"k{n}", n) for n in range(WRITES)]) != ["OK"] * WRITES:
        raise NoScene("writes were refused")
    time.sleep(1.5)
    cluster.kill(*"abde")

    for name in "a", "b", "coordinator":
        cluster.wipe(name)
        os.rename(f"{cluster.dir}/{name}.old", f"{cluster.dir}/{name}")
    for name in "ab":
        cluster.start(name)
    go_on_without_the_others(cluster, "a")
    cluster.cli("switchover", cluster.settle())
    for name in "cde":
        cluster.start(name)
    wait_for(lambda: "holds an older state" in cluster.status("a"), 10, "word of the rollback")
    wait_for(lambda: not any(map(cluster.alive, "cde")), 10, "halt")

    cluster.kill("a", "b")
    for name in "ab":
        cluster.wipe(name)
    print(cluster.recover("c"))
    for name in "abcde":
        cluster.start(name)
    time.sleep(3)
    if "accept the loss" in cluster.status("c"):
        cluster.cli("accept-loss", "c", "--yes")
    missing = cluster.conn(cluster.settle()).pipe([("GET", f"k{n}") for n in range(WRITES)]).count(None)
    exited = {name: cluster.log(name, 1).strip() for name in "abcde" if not cluster.alive(name)}
    return missing > 0, f"{missing} of the chosen history's {WRITES} writes are gone; exited: {exited}"


main(scene)
