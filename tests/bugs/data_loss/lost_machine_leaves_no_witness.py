#!/usr/bin/env python3
# case: B556 mended alone
"""Three machines each run a node and a member of etcd, as docs/operate/deploying.md has it. A backup's machine is cut
off. etcd keeps its leader and answers at once. But the primary sends watermarks only to the lost member, and waits 2 s
for it. So all writes stop for 0.5 s, and are then acknowledged with no witness for 1.5 s. Here the other two disks
are then rolled back, and the cluster serves without those writes.
Should: the writes are there, or the cluster stops. With `control` the other backup's machine is cut off.
usage: lost_machine_leaves_no_witness.py ABREAST [control]   (exit 1: the bug shows)"""

import json
import subprocess
import time

from rewind import copy
from zones_rig import Cluster, main, wait_for


class ThreeMachines(Cluster):
    def start_etcd(self) -> None:
        peers = ",".join(f"{name}=http://{self.host(name)}:2380" for name in self.zones)
        for name in self.zones:
            clients, own = (f"http://{self.host(name)}:{port}" for port in (2379, 2380))
            command = ["nsenter", "-t", str(self.machines[name].pid), "-n", "etcd", "--name", name]
            command += ["--data-dir", f"{self.dir}/etcd-{name}", "--initial-cluster", peers]
            command += ["--listen-client-urls", clients, "--advertise-client-urls", clients]
            command += ["--listen-peer-urls", own, "--initial-advertise-peer-urls", own]
            self.machines[f"etcd-{name}"] = self.spawn(f"etcd-{name}", command)
        self.endpoints = ",".join(f"{self.host(name)}:2379" for name in self.zones)
        self.url = f"etcd://{self.endpoints}/test"

    def let_etcd_be_led_by(self, name: str) -> None:
        ask = ["etcdctl", "--endpoints", f"{self.host(name)}:2379", "endpoint", "status", "-w", "json"]
        member = json.loads(subprocess.check_output(ask))[0]["Status"]["header"]["member_id"]
        subprocess.check_output(["etcdctl", "--endpoints", self.endpoints, "move-leader", f"{member:x}"])


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    cluster = ThreeMachines(binary, dict.fromkeys("abc"), etcd=True)
    cluster.let_etcd_be_led_by("b")
    cluster.cli("switchover", cluster.settle(), "--to", "b")
    assert cluster.settle() == "b"
    client = cluster.conn("b")
    assert client("SET", "likes", 0) == "OK"
    # The folders come to rest.
    time.sleep(3)
    lost, other = "ca" if is_control else "ac"
    for name in "b", other:
        copy(cluster, name, f"old-{name}")

    cluster.cut([lost], ["b", other])
    end, longest, likes = time.time() + 1.5, 0.0, 0
    while (began := time.time()) < end:
        likes = int(client("INCR", "likes"))
        longest = max(longest, time.time() - began)
    cluster.kill("b", other, lost)
    # Otherwise the kernel would still deliver what the dead primary has sent.
    cluster.machines[f"etcd-{lost}"].kill()
    cluster.machines[f"etcd-{lost}"].wait()
    cluster.heal()
    for name in "b", other:
        copy(cluster, f"old-{name}", name)
        cluster.start(name)

    seen = f"{likes} writes were acknowledged, the slowest in {longest:.2f} s. "
    wait_for(lambda: cluster.primary() or "lost data" in cluster.status("b"), 30, "outcome")
    if not (primary := wait_for(cluster.primary, 3)):
        return False, seen + "The cluster has stopped, and says why."
    kept = int(cluster.conn(primary)("GET", "likes"))
    return kept < likes, seen + f"The cluster serves with {kept} of them."


main(scene)
