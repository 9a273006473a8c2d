#!/usr/bin/env python3
# case: B558 mended
"""One backup of three is down while a client writes. etcd compacts as deploy/etcd.env says, and has a small quota.
The primary writes to etcd for every commit, and holds back only at 1 GiB, whatever the quota. So etcd fills up and
raises its NOSPACE alarm. Then the backup cannot start again, and there can be no failover.
Should: an etcd that is said to be dedicated does not fill up, and the backup comes back.
With `control` the backup is down only after the writes.
usage: watermarks_fill_small_etcd.py ABREAST [control]   (exit 1: the bug shows)"""

import json
import subprocess
import time

from zones_rig import HERE, Cluster, main, wait_for

QUOTA = 2 << 20


class SmallEtcd(Cluster):
    def start_etcd(self) -> None:
        clients = f"http://{HERE}:2379"
        options = ["--listen-client-urls", clients, "--advertise-client-urls", clients]
        options += ["--auto-compaction-mode", "revision", "--auto-compaction-retention", "1000"]
        options += ["--quota-backend-bytes", str(QUOTA)]
        self.etcd = self.spawn("etcd", ["etcd", "--data-dir", f"{self.dir}/etcd", *options])


def etcdctl(*words: str) -> str:
    command = ["etcdctl", "--endpoints", f"{HERE}:2379", *words]
    return subprocess.run(command, capture_output=True, text=True, check=True).stdout.strip()


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    cluster = SmallEtcd(binary, dict.fromkeys("abc"), etcd=True, extra=["--etcd-dedicated"])
    primary = cluster.settle()
    backup = "b" if primary == "c" else "c"
    if not is_control:
        cluster.kill(backup)
    client, began, writes = cluster.conn(primary), time.time(), 0
    while writes < 25_000 and not etcdctl("alarm", "list"):
        for _ in range(1000):
            client("INCR", "likes")
        writes += 1000
    status = json.loads(etcdctl("endpoint", "status", "-w", "json"))[0]["Status"]
    seen = f"{writes} writes in {time.time() - began:.0f} s: etcd has {status['header']['revision']} revisions, "
    seen += f"{status['dbSize']} bytes and the alarms [{etcdctl('alarm', 'list')}]. "
    if is_control:
        cluster.kill(backup)
    cluster.start(backup)
    if wait_for(lambda: cluster.settled() and cluster.alive(backup), 15):
        return False, seen + "The backup came back."
    return True, seen + f"The backup cannot start:\n{cluster.log(backup, 2)}{cluster.status(primary)}"


main(scene)
