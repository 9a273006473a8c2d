#!/usr/bin/env python3
# case: B705 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""After a small rollback of etcd and `recover`, two members that start for the first time count as lost disks.

Two members are added and have yet to start. etcd's disk is copied, c restarts, and all nodes go down. etcd comes back
on the copy. c refuses the old value, and a and b start on it. After `recover` every member is started.
Should (runbooks.md): "There is no primary until every member has started, and then nothing is lost."
With `control`, `recover` is run before a and b have started on the old value.
usage: recovery_blames_new_members_after_refusal.py ABREAST [control]   (exit 1: the bug shows)"""

import json
import signal
from pathlib import Path

from zones_rig import Cluster, NoScene, main, sh, wait_for

PATIENCE = 30


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abc"), etcd=True)
    primary = cluster.settle()

    def version(name: str) -> int:
        path = Path(f"{cluster.dir}/{name}/seen.json")
        return json.loads(path.read_text())["seen"]["edition"]["version"] if path.exists() else 0

    def has_copy(name: str, of: str) -> bool:
        path = Path(f"{cluster.dir}/{name}/coordinator.json")
        text = path.read_text() if path.exists() else ""
        return cluster.host(of) in text and json.loads(text)["config"]["version"] == version(name)

    def has_started(name: str) -> bool:
        return version(name) > version("c") and has_copy(name, "e")

    for name in "de":
        if cluster.cli("member add", primary, f"{name}={cluster.host(name)}:7100")[0]:
            raise NoScene(f"{name} was not added")
        cluster.zones[name] = None
    wait_for(lambda: all(has_copy(it, "e") for it in "abc"), 30, "copies with the new members")
    cluster.kill(*"abc")
    old = max(map(version, "abc"))
    cluster.etcd.send_signal(signal.SIGSTOP)
    sh(f"cd {cluster.dir} && cp -a --sparse=always etcd old-etcd")
    cluster.etcd.send_signal(signal.SIGCONT)
    cluster.start("c")
    wait_for(lambda: version("c") > old and has_copy("c", "e"), 30, "later value")
    cluster.kill("c")
    cluster.etcd.kill()
    cluster.etcd.wait()
    sh(f"cd {cluster.dir} && rm -r etcd && mv old-etcd etcd")
    cluster.start_etcd()
    cluster.start("c")
    wait_for(lambda: not cluster.alive("c"), 30, "refusal")
    if not control:
        cluster.start("a")
        cluster.start("b")
        wait_for(lambda: all(has_started(it) for it in "ab"), 30, "start on the old value")

    cluster.recover("c")

    def has_recovered() -> bool:
        for name in "abcde":
            if not cluster.alive(name):
                cluster.start(name)
        return all(cluster.facts(name).get("epoch", 0) > 1_000_000 for name in "abcde")

    wait_for(has_recovered, 30, "start on the recovered value")
    if primary := wait_for(cluster.primary, PATIENCE):
        return False, f"{primary} serves after the recovery"
    return True, f"all five members run, and nobody led for {PATIENCE} s:\n{cluster.status('a')}"


main(scene)
