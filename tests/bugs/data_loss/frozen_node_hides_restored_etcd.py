# case: B460 mended
# case: B460 mended -- added
# case: B460 mended -- added control
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""B350 again, with a node that was frozen instead of killed: the cluster serves without acknowledged writes.

etcd's snapshot is taken while a and b serve. Then b's machine is frozen, c starts, and 100 writes are
acknowledged on a and c. Those two and etcd lose power, a loses its disk, and etcd is restored with `etcdctl snapshot
restore`. Other users of etcd take 400 leases. b wakes, and a starts on an empty folder. b never restarted, so it is a
quorum by itself in the snapshot's sync set {a, b}, and the two serve the old data without waiting for c.

Should: a and b wait and say why, and the runbook brings the writes back once c has started.

With `control`, b is restarted as well, and no leases hide the restore.
With `added`, b is restarted too, but c is to become a member only after the snapshot. That is refused while b is
frozen, so b wakes for it, and then knows better than the snapshot.
"""

import shutil
import signal
import sys
import time

from waits import OLDER_STATE, RECOVERED, UNHEARD, resumes, says
from zones_rig import HERE, Cluster, NoScene, main, sh, wait_for

ETCDCTL = f"ETCDCTL_API=3 etcdctl --endpoints {HERE}:2379"
WRITES, LEASES = 100, 400


def freeze_b(cluster: Cluster) -> None:
    cluster.nodes["b"].send_signal(signal.SIGSTOP)
    cluster.cut("b", "ac")


def add_c(cluster: Cluster) -> tuple[int, str]:
    cluster.zones["c"] = None
    return cluster.cli("member add", "a", f"c={cluster.host('c')}:7100")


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
    freeze_b(cluster)
    if is_added and (refusal := add_c(cluster))[0]:
        cluster.start("c")
        is_explained = "two nodes with data" in refusal[1] + cluster.status("a")
        if not is_explained or not wait_for(lambda: not cluster.alive("c"), 15):
            return True, f"c runs, or the refusal gives no reason: {refusal[1]}"
        cluster.heal()
        cluster.nodes["b"].send_signal(signal.SIGCONT)
        cluster.settle()
        # The first attempt may have been completed by now.
        if (addition := add_c(cluster))[0] and "already a member" not in addition[1]:
            return True, f"two nodes run, and the addition was refused: {addition[1]}"
        freeze_b(cluster)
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
        if control:
            is_explained = says(cluster, "a", "restored from a snapshot")
            cluster.start("c")
            primary = resumes(cluster, "a", RECOVERED) and wait_for(cluster.primary, 15)
        else:
            is_explained = says(cluster, "a", OLDER_STATE if is_added else UNHEARD)
            primary = cluster.undo_rollback("c")
        if not (is_explained and primary):
            return True, "the cluster gave no reason for its stop, or did not come back"
    value = cluster.conn(primary)("GET", "counter")
    return value != b"%d" % WRITES, f"{primary} takes writes; after {WRITES} acknowledged INCRs, GET gives {value}"


main(scene)
