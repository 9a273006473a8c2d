# case: B460 mended
# case: B460 open -- added
# case: B460 open -- added control
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""B350 again, with a node that was frozen instead of killed: the cluster serves without acknowledged writes.

etcd's snapshot is taken while a and b serve. Then b's machine is frozen, c starts, and 100 writes are
acknowledged on a and c. Those two and etcd lose power, a loses its disk, and etcd is restored with `etcdctl snapshot
restore`. Other users of etcd take 400 leases. b wakes, and a starts on an empty folder. b never restarted, so it is a
quorum by itself in the snapshot's sync set {a, b}, and the two serve the old data without waiting for c.

With `control`, b is restarted as well, and the cluster waits for c.
With `added`, b is restarted too, but c became a member only after the snapshot.
"""

import shutil
import signal
import sys
import time

from zones_rig import HERE, Cluster, NoScene, main, sh, wait_for

ETCDCTL = f"ETCDCTL_API=3 etcdctl --endpoints {HERE}:2379"
WRITES, LEASES = 100, 400


def scene(binary: str, control: bool) -> tuple[object, str]:
    is_added = "added" in sys.argv[2:]
    cluster = Cluster(binary, dict.fromkeys("ab" if is_added else "abc"), etcd=True)
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    if not is_added:
        cluster.kill("c")
    cluster.settle()
    time.sleep(2)
    sh(f"{ETCDCTL} snapshot save {cluster.dir}/snapshot")
    cluster.nodes["b"].send_signal(signal.SIGSTOP)
    cluster.cut("b", "ac")
    if is_added:
        cluster.zones["c"] = None
        print(cluster.cli("member add", "a", f"c={cluster.host('c')}:7100"))
    cluster.start("c")
    time.sleep(2)
    client = cluster.conn(wait_for(lambda: cluster.primary("ac"), 20, "primary"))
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

    cluster.heal()
    if control or is_added:
        cluster.kill("b")
        cluster.start("b")
    cluster.nodes["b"].send_signal(signal.SIGCONT)
    cluster.start("a")
    if not (primary := wait_for(cluster.primary, 15)):
        cluster.start("c")
        if not (primary := wait_for(cluster.primary, 15)):
            return False, "the cluster stopped, and served no old data"
    value = cluster.conn(primary)("GET", "counter")
    return value != b"%d" % WRITES, f"{primary} takes writes; after {WRITES} acknowledged INCRs, GET gives {value}"


main(scene)
