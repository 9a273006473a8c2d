# case: B590 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""The runbook "Choosing between two histories" ends in a refusal: the folder that `recover` read "cannot be checked".

c is added after a snapshot of etcd and b, and saves a write with a. Those two are rolled back, a loses its disk, and a
and b go on without that write. To keep c's history, the operator follows the runbook: empty a and b, `recover` on c's
folder, start all, accept the loss. The last step is refused, since the recovered value has the epoch id of the history
that is given up.

With `control`, c's history has had more changes of primary than the other.
"""

import signal
import time

from rewind import copy
from zones_rig import Cluster, NoScene, main, sh, wait_for


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("ab"), etcd=True)
    primary = cluster.settle()
    cluster.etcd.send_signal(signal.SIGSTOP)
    sh(f"cd {cluster.dir} && cp -a --sparse=always etcd old-etcd")
    cluster.etcd.send_signal(signal.SIGCONT)
    cluster.nodes["b"].send_signal(signal.SIGSTOP)
    copy(cluster, "b", "old-b")
    cluster.nodes["b"].send_signal(signal.SIGCONT)
    cluster.zones["c"] = None
    if (addition := cluster.cli("member add", primary, f"c={cluster.host('c')}:7100"))[0]:
        raise NoScene(addition[1])
    cluster.kill("b")
    cluster.start("c")
    for _ in range(3 if control else 0):
        cluster.cli("switchover", cluster.settle())
    if cluster.ask(cluster.settle(), "SET", "key", "saved", timeout=5) != "OK":
        raise NoScene("a write was refused")
    time.sleep(2)

    cluster.kill("a", "c")
    cluster.etcd.kill()
    cluster.etcd.wait()
    sh(f"cd {cluster.dir} && rm -r a b etcd && mv old-b b && mv old-etcd etcd")
    cluster.start_etcd()
    cluster.start("a")
    cluster.start("b")
    cluster.settle()
    cluster.start("c")
    wait_for(lambda: "older state" in cluster.status("b"), 20, "objection")

    cluster.kill("a", "b")
    cluster.wipe("a")
    cluster.wipe("b")
    cluster.nodes["c"].wait()
    cluster.recover("c")
    for name in "abc":
        cluster.start(name)
    if not wait_for(cluster.primary, 7):
        code, said = cluster.cli("accept-loss", "c", "--yes")
        if code:
            return True, said
    value = cluster.ask(wait_for(cluster.primary, 15, "primary"), "GET", "key", timeout=5)
    return value != b"saved", f"GET gives {value}"


main(scene)
