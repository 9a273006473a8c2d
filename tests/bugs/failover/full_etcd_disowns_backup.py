# case: B358 mended
"""While etcd takes no changes, a backup that was once silent for a second never counts again.

Four nodes have no zones. etcd fills up, so it answers reads and refuses writes. Backup b is paused for 2 s, and
catches up: `status` shows it in the sync set, with no lag. Ten seconds later the other backups are killed, one after
the other. The primary and b are healthy, yet all reads and writes stop.

Should: with three nodes, writes go on, which takes b as their witness. With two, reads go on, which takes b for the
lease. Writes are then refused, `status` says why, and they resume once etcd has room.

With `control`, b is not paused.
"""

import json
import os
import signal
import subprocess
import time

from waits import NO_WITNESS, says
from zones_rig import HERE, Cluster, NoScene, main, sh, wait_for

PATIENCE = 30


def fill_etcd() -> None:
    command = ["etcdctl", "--endpoints", f"{HERE}:2379", "put", "another-application"]
    for _ in range(50):
        put = subprocess.run(command, input=b"x" * 500_000, capture_output=True, env={**os.environ, "ETCDCTL_API": "3"})
        if b"space exceeded" in put.stderr:
            return
    raise NoScene("etcd did not fill up")


def empty_etcd() -> None:
    etcdctl = f"ETCDCTL_API=3 etcdctl --endpoints {HERE}:2379"
    done = subprocess.check_output(f"{etcdctl} del another-application -w json", shell=True)
    sh(f"{etcdctl} compact --physical {json.loads(done)['header']['revision']}")
    sh(f"{etcdctl} defrag && {etcdctl} alarm disarm")


def scene(binary: str, control: bool) -> tuple[object, str]:
    os.environ["ETCD_QUOTA_BACKEND_BYTES"] = str(4 << 20)
    cluster = Cluster(binary, dict.fromkeys("abcd"), etcd=True)
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    fill_etcd()
    time.sleep(3)
    if not control:
        cluster.nodes["b"].send_signal(signal.SIGSTOP)
        time.sleep(2)
        cluster.nodes["b"].send_signal(signal.SIGCONT)
    time.sleep(10)
    cluster.settle()
    print(f"before d is killed:\n{cluster.status('a')}")
    cluster.kill("d")
    time.sleep(1)
    if not wait_for(cluster.primary, PATIENCE):
        return True, f"a, b and c are healthy, but took no write for {PATIENCE} s:\n{cluster.status('a')}"
    cluster.kill("c")
    time.sleep(1)
    _, write, read = cluster.conn("a").pipe([("SET", "probe", 1), ("SET", "probe", 1), ("GET", "probe")])
    if write == "OK" or read != b"1" or not says(cluster, "a", NO_WITNESS):
        return True, f"a and b are healthy. SET: {write}. GET: {read}"
    empty_etcd()
    primary = wait_for(cluster.primary, PATIENCE)
    return not primary, f"once etcd has room, the primary is {primary}"


main(scene)
