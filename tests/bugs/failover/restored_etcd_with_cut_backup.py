# case: B359 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""When etcd is restored, one backup that is cut off from the others can stop a primary that is serving.

Four nodes run. Backup d is cut off from the other nodes, reaches etcd, and has left the sync set. etcd is restored from
a snapshot. If d reads it before the primary does, d recovers the metadata. Every node restarts, and nobody leads
until d can be heard. It is a race, so the restore is repeated up to twelve times.

runbooks.md, etcd was restored: if "a primary is serving", "It writes the current metadata back. Clients notice
nothing."

With `control`, d is not cut off.
"""

import shutil
import time

from zones_rig import HERE, Cluster, NoScene, main, sh, wait_for

RESTORES, PATIENCE = 12, 20


def restore_etcd(cluster: Cluster) -> None:
    etcdctl = f"ETCDCTL_API=3 etcdctl --endpoints {HERE}:2379 snapshot"
    sh(f"{etcdctl} save {cluster.dir}/snapshot")
    cluster.etcd.kill()
    cluster.etcd.wait()
    shutil.rmtree(f"{cluster.dir}/etcd")
    sh(f"{etcdctl} restore {cluster.dir}/snapshot --data-dir {cluster.dir}/etcd")
    time.sleep(1.5)
    cluster.start_etcd()
    time.sleep(4)


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abcd"), etcd=True)
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    if not control:
        cluster.cut("d", "abc")
    time.sleep(3)
    for n in range(RESTORES):
        wait_for(cluster.primary, 5, "primary before the restore")
        restore_etcd(cluster)
        if not wait_for(cluster.primary, PATIENCE):
            print(cluster.log("a", 6), cluster.status("a"), sep="")
            return True, f"after restore {n + 1} the serving primary was dismissed, and nobody led for {PATIENCE} s"
    return False, f"there was a primary after each of {RESTORES} restores"


main(scene)
