# case: B580 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""After `abreast recover`, an interrupted election makes the cluster take its own new epoch for a clone's.

etcd loses its data, and b its disk. `abreast recover` is run on a's folder, and both members start. a is elected,
writes its first record and sends b the data. a is restarted before b has it all. a's log now ends in an epoch that
the recovered value itself gave out, yet it "cannot be told from that of a clone", and there is no primary until
`accept-loss`.

With `control`, a is not restarted.
"""

import os
import shutil
import time

from zones_rig import Cluster, NoScene, main, sh, wait_for


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("ab"), etcd=True)
    client = cluster.conn(cluster.settle())
    for key in range(40):
        client("SET", key, os.urandom(1 << 20))
    time.sleep(2)
    cluster.kill("a", "b")
    cluster.etcd.kill()
    cluster.etcd.wait()
    shutil.rmtree(f"{cluster.dir}/etcd")
    cluster.wipe("b")
    cluster.start_etcd()
    cluster.recover("a")

    sh("tc qdisc add dev v2 root tbf rate 40mbit burst 64kb latency 20ms")  # b's copy takes 8 s.
    cluster.start("a")
    cluster.start("b")
    wait_for(lambda: " elect " in cluster.status("a"), 20, "election")
    time.sleep(1)
    if cluster.primary():
        raise NoScene("the copy was too quick")
    if not control:
        cluster.kill("a")
        cluster.start("a")
    sh("tc qdisc del dev v2 root")
    if primary := wait_for(cluster.primary, 20):
        return False, f"{primary} serves"
    status = cluster.status("a")
    if "clone" not in status:
        raise NoScene(status)
    return True, f"every member runs, and there is no primary:\n{status}"


main(scene)
