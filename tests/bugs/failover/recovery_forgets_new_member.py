#!/usr/bin/env python3
# case: B698 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""A member is added, and etcd is rolled back to just before that. One node refuses the old value, and the others start
on it. Each of those steps raises its version, so that it soon looks newer than the copy that has the new member.
Should (recovery.md): "the first election hears from every member of the newest copy".
With `control`, `recover` is run before any node has started on the old value.
usage: recovery_forgets_new_member.py ABREAST [control]   (exit 1: the bug shows)"""

import json
import signal
from pathlib import Path

from zones_rig import Cluster, NoScene, main, sh, wait_for


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abc"), etcd=True)
    primary = cluster.settle()

    def members(name: str) -> list[str]:
        return [it["name"] for it in cluster.facts(name).get("members", [])]

    cluster.etcd.send_signal(signal.SIGSTOP)
    sh(f"cd {cluster.dir} && cp -a --sparse=always etcd old-etcd")
    cluster.etcd.send_signal(signal.SIGCONT)
    address = f"{cluster.host('d')}:7100"

    def has_noted_it() -> bool:
        cluster.ask(cluster.primary() or primary, "ABREAST", "MEMBER-ADD", "d", address)
        copy, seen = (Path(f"{cluster.dir}/c/{name}.json").read_text() for name in ("coordinator", "seen"))
        version = json.loads(seen)["seen"]["edition"]["version"]
        return address in copy and version == json.loads(copy)["config"]["version"]

    wait_for(Path(f"{cluster.dir}/c/coordinator.json").exists, 30, "copy of the value")
    wait_for(has_noted_it, 30, "copy with the new member")
    cluster.kill(*"abc")
    cluster.etcd.kill()
    cluster.etcd.wait()
    sh(f"cd {cluster.dir} && rm -r etcd && mv old-etcd etcd")
    cluster.start_etcd()
    if not control:
        cluster.start("c")
        wait_for(lambda: not cluster.alive("c"), 30, "refusal")
        cluster.start("a")
        cluster.start("b")
        wait_for(lambda: all(members(it) or not cluster.alive(it) for it in "ab"), 30, "start on the old value")

    cluster.recover("c", "--force")

    def has_recovered() -> bool:
        for name in "abc":
            if not cluster.alive(name):
                cluster.start(name)
        return all(cluster.facts(name).get("epoch", 0) > 1_000_000 for name in "abc")

    if not wait_for(has_recovered, 30):
        raise NoScene(cluster.status("a"))
    return "d" not in members("a"), f"after the recovery the members are {members('a')}"


main(scene)
