# case: B647 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""`abreast recover --force`, run "at once" after a rollback of etcd, leaves intact nodes with unusable data.

etcd is rolled back under a running cluster. Since B591's fix each node then restarts in place. It reads the old value,
and so leaves its data unjudged. While it opens its data, the operator runs `recover --force`, as the runbook says.
The node joins the recovered value with data that is "too old to be told from another cluster's". With two such nodes
there is no primary, and `status` says that they have lost data, and advises a loss after position 0.

The nodes are paused for a moment while they open their data, which stands for a store that takes a second to open.
With `control`, `recover` is run after they have halted.
"""

import signal
import time
from pathlib import Path

from zones_rig import Cluster, NoScene, main, sh, wait_for


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abc"), etcd=True)
    cluster.settle()
    cluster.etcd.send_signal(signal.SIGSTOP)
    sh(f"cd {cluster.dir} && cp -a --sparse=always etcd old-etcd")
    cluster.etcd.send_signal(signal.SIGCONT)
    cluster.kill("c")
    cluster.start("c")
    cluster.conn(cluster.settle())("SET", "key", "value")

    def starts(name: str) -> int:
        return Path(f"{cluster.dir}/{name}.log").read_text().count("starting checkpoint")

    waiting = {name: starts(name) for name in "abc"}
    cluster.etcd.kill()
    cluster.etcd.wait()
    sh(f"cd {cluster.dir} && rm -r etcd && mv old-etcd etcd")
    cluster.start_etcd()
    paused, end = [], time.time() + 20
    while waiting and time.time() < end:
        for name, count in list(waiting.items()):
            if not control and starts(name) > count:
                cluster.nodes[name].send_signal(signal.SIGSTOP)
                paused.append(name)
                del waiting[name]
            elif not cluster.alive(name):
                del waiting[name]
    if waiting:
        raise NoScene(f"{waiting} did not restart")
    cluster.recover("a", "--force")
    for name in paused:
        cluster.nodes[name].send_signal(signal.SIGCONT)
    time.sleep(2)
    for name in "abc":
        if not cluster.alive(name):
            cluster.start(name)
    if primary := wait_for(cluster.primary, 10):
        return False, f"{primary} serves, and {paused} were opening their data"
    status = cluster.status("a")
    cluster.kill(*"abc")
    for name in "abc":
        cluster.start(name)
    return True, f"{status}\nAfter another restart of all nodes, the primary is {wait_for(cluster.primary, 10)}"


main(scene)
