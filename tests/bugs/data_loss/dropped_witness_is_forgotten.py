# case: B607 mended
"""A write loses its third record when the sync set drops the backup that was its only witness.

The coordinator takes no watermark, as for an etcd user without the cluster's prefix. c witnesses a write, and dies.
A later write finds no witness, so the primary stops waiting for one, and drops c. The disks of a and b then go back,
as by block-level snapshots. They should not serve without the first write, which had a witness.

Should: the later write is refused, and `status` says why. The old disks wait for c, which gives the first write back.

With `control`, there is no later write, and c stays in the sync set.
"""

import glob
import signal
import time

from waits import LOST_DATA, NO_WITNESS, says
from zones_rig import Cluster, NoScene, main, sh, wait_for


def save(cluster: Cluster, key: str, value: str) -> None:
    if cluster.ask("a", "SET", key, value, timeout=5) != "OK":
        raise NoScene("a write was refused")


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abc"))
    cluster.settle()
    save(cluster, "balance", "old")
    time.sleep(2.5)
    (watermarks,) = glob.glob(f"{cluster.dir}/coordinator/watermark-*")
    sh(f"rm -r {watermarks} && touch {watermarks}")
    for name in "ab":
        cluster.nodes[name].send_signal(signal.SIGSTOP)
        # The hard link makes it stand for a block-level snapshot.
        sh(f"cd {cluster.dir} && cp -a {name} old-{name} && ln -f {name}/seen.json old-{name}")
        cluster.nodes[name].send_signal(signal.SIGCONT)
    cluster.settle()
    save(cluster, "balance", "new")
    cluster.kill("c")
    if not control:
        reply = cluster.ask("a", "SET", "other", "later", timeout=15)
        if not reply.startswith(("UNCERTAIN", "NOREPLICAS")) or not says(cluster, "a", NO_WITNESS):
            return True, f"a write with no witness got {reply}"
        # Long enough for the primary to drop c, if it would.
        time.sleep(3)

    cluster.kill("a", "b")
    sh(f"cd {cluster.dir} && rm -r a b {watermarks} && mv old-a a && mv old-b b")
    for name in "ab":
        cluster.start(name)
    if not wait_for(cluster.primary, 5):
        if not says(cluster, "a", "may be only on [c]", 20):
            return True, "the old disks do not wait for c"
        cluster.start("c")
        # c may remember that the other two disks had more.
        if not wait_for(cluster.primary, 10) and says(cluster, "c", LOST_DATA):
            cluster.cli("accept-loss", "c", "--yes")
    value = cluster.ask(wait_for(cluster.primary, 15, "primary"), "GET", "balance", timeout=5)
    return value != b"new", f"GET gives {value}"


main(scene)
