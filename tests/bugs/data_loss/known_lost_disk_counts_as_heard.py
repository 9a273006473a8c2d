# case: B582 mended
# case: B582 mended -- newcomer
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""B85 again: a member that is known to have lost data counts as one that could object to a rolled-back etcd.

etcd's disk is snapshotted while c is outside the sync set. Then b stops, and 100 writes are acknowledged on a and c.
a loses its disk, c is put back from an old file copy, and etcd is rolled back. c says in its log that it "counts as
having lost data", so two domains have, and the manual says that the cluster waits. It serves without those writes.

Should: the cluster waits and says why, and the runbook brings the writes back once c has its real disk.

With `control`, c comes back empty instead, and the cluster waits.
With `newcomer`, c comes back empty too, but had been added and not yet started at the time of the snapshot.
"""

import signal
import sys
import time

from waits import UNHEARD, says
from zones_rig import Cluster, NoScene, main, sh, wait_for

WRITES = 100


def scene(binary: str, control: bool) -> tuple[object, str]:
    is_newcomer = "newcomer" in sys.argv[2:]
    cluster = Cluster(binary, dict.fromkeys("ab" if is_newcomer else "abc"), etcd=True)
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    if is_newcomer:
        cluster.zones["c"] = None
        cluster.cli("member add", "a", f"c={cluster.host('c')}:7100")
    else:
        cluster.kill("c")
        sh(f"cd {cluster.dir} && cp -a c old-c")
    cluster.settle()
    time.sleep(2)
    cluster.etcd.send_signal(signal.SIGSTOP)
    sh(f"cd {cluster.dir} && cp -a --sparse=always etcd old-etcd")
    cluster.etcd.send_signal(signal.SIGCONT)

    cluster.kill("b")
    cluster.start("c")
    client = cluster.conn(cluster.settle())
    if [client("INCR", "counter") for _ in range(WRITES)][-1] != WRITES:
        raise NoScene("a write was refused")
    time.sleep(2)

    cluster.kill("a", "c")
    cluster.etcd.kill()
    cluster.etcd.wait()
    sh(f"cd {cluster.dir} && rm -r a etcd && mv c real-c && mv old-etcd etcd")
    if not (control or is_newcomer):
        sh(f"cd {cluster.dir} && mv old-c c")
    cluster.start_etcd()
    for name in "abc":
        cluster.start(name)
    if not (primary := wait_for(cluster.primary, 15)):
        if not says(cluster, "b", UNHEARD):
            return True, "the cluster waits, and does not say why"
        cluster.kill("c")
        sh(f"cd {cluster.dir} && rm -r c && mv real-c c")
        if not (primary := cluster.undo_rollback("c")):
            return True, "the cluster did not come back with c's disk"
    value = cluster.conn(primary)("GET", "counter")
    return value != b"%d" % WRITES, f"{primary} takes writes; after {WRITES} acknowledged INCRs, GET gives {value}"


main(scene)
