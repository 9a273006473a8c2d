# case: B711 mended
# case: B711 mended -- queued
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""A primary that was replaced serves again after a rollback of etcd, without the later writes. No disk is lost.

Scene: of four members, d is down, and etcd's disk is snapshotted. The primary a is frozen and cut off. b and c elect a
new primary, which acknowledges 100 writes. Then b and c lose power, and etcd's disk is put back, which takes it out of
service for 6 s. d starts, and a wakes. a adds d to its sync set, gets a lease from it, and serves the old data.

The check for a rolled-back coordinator was made only in elections, and a leader took on any backup without it.
Should: a and d wait and say why, and the runbook brings the writes back once b and c have started (P9, P105).

With `queued`, the cut comes a moment after the freeze, so reports from b and c wait in a's sockets until it wakes.
With `control`, etcd is restarted on its own disk, and the cluster waits for b or c.

usage: replaced_primary_resumes.py ABREAST [queued] [control]
"""

import signal
import sys
import time

from waits import says
from zones_rig import Cluster, NoScene, main, sh, wait_for

WRITES = 100


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abcd"), etcd=True)
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    cluster.kill("d")
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    time.sleep(2)
    cluster.etcd.send_signal(signal.SIGSTOP)
    sh(f"cd {cluster.dir} && cp -a --sparse=always etcd old-etcd")
    cluster.etcd.send_signal(signal.SIGCONT)
    time.sleep(1.5)

    cluster.nodes["a"].send_signal(signal.SIGSTOP)
    time.sleep(0.3 if "queued" in sys.argv[2:] else 0)
    cluster.cut("a", "bc")
    client = cluster.conn(wait_for(lambda: cluster.primary("bc"), 20, "new primary"))
    if [client("INCR", "counter") for _ in range(WRITES)][-1] != WRITES:
        raise NoScene("a write was refused")
    time.sleep(3)

    cluster.kill("b", "c")
    cluster.etcd.kill()
    cluster.etcd.wait()
    if not control:
        sh(f"cd {cluster.dir} && rm -r etcd && mv old-etcd etcd")
    time.sleep(6)
    cluster.start_etcd()
    cluster.start("d")
    time.sleep(3)
    cluster.nodes["a"].send_signal(signal.SIGCONT)
    if not (primary := wait_for(lambda: cluster.primary("ad"), 15)):
        if control:
            cluster.start("b")
            cluster.start("c")
            primary = wait_for(cluster.primary, 15)
        else:
            primary = says(cluster, "d", "may be only on [b, c]") and cluster.undo_rollback("b")
        if not primary:
            return True, "the cluster gave no reason for its stop, or did not come back"
    value = cluster.conn(primary)("GET", "counter")
    return value != b"%d" % WRITES, f"{primary} takes writes; after {WRITES} acknowledged INCRs, GET gives {value}"


main(scene)
