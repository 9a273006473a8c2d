# case: B350 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""Another application's leases hide that etcd was restored, and the cluster then serves without acknowledged writes.

etcd's snapshot is taken while a and b serve. Then b is killed, c starts, and 100 writes are acknowledged on a and c.
Everything loses power, a loses its disk, and etcd is restored with `etcdctl snapshot restore`. Before the nodes start,
other users of etcd take 400 leases. a and b then elect a primary without c, and serve the old data.

contract.md, B85: "`etcdctl snapshot restore` is noticed". P54: "An etcd that is restored from a snapshot is
noticed".

With `control`, no leases are taken, and the cluster waits for c.
"""

import shutil
import time

from zones_rig import HERE, Cluster, NoScene, main, sh, wait_for

ETCDCTL = f"ETCDCTL_API=3 etcdctl --endpoints {HERE}:2379"
WRITES, LEASES = 100, 400


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abc"), etcd=True)
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    cluster.kill("c")
    cluster.settle()
    time.sleep(2)
    sh(f"{ETCDCTL} snapshot save {cluster.dir}/snapshot")
    cluster.kill("b")
    cluster.start("c")
    client = cluster.conn(cluster.settle())
    if [client("INCR", "counter") for _ in range(WRITES)][-1] != WRITES:
        raise NoScene("a write was refused")
    time.sleep(3)

    cluster.kill("a", "c")
    cluster.wipe("a")
    cluster.etcd.kill()
    cluster.etcd.wait()
    shutil.rmtree(f"{cluster.dir}/etcd")
    sh(f"{ETCDCTL} snapshot restore {cluster.dir}/snapshot --data-dir {cluster.dir}/etcd")
    cluster.start_etcd()
    time.sleep(3)
    for _ in range(0 if control else LEASES):
        sh(f"{ETCDCTL} lease grant 3600")

    cluster.start("a")
    cluster.start("b")
    if not (primary := wait_for(cluster.primary, 15)):
        cluster.start("c")
        if not (primary := wait_for(cluster.primary, 15)):
            return False, "the cluster stopped, and served no old data"
    value = cluster.conn(primary)("GET", "counter")
    return value != b"%d" % WRITES, f"{primary} takes writes; after {WRITES} acknowledged INCRs, GET gives {value}"


main(scene)
