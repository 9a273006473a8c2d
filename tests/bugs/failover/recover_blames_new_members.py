# case: B360 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""After `recover`, two members that start for the first time count as having lost data, and nobody is elected.

Three nodes serve. Two members are added, and have yet to start when etcd loses its data. The operator runs `recover`
and starts every member. No disk was lost, but `status` says that the two new members "lost data that may have had no
other copy", and offers only `accept-loss`, of "any write after position 0".

contract.md, on `recover`: "The cluster serves again once every member has started."

With `control`, the two have started once before etcd is lost.
"""

import shutil
import time

from zones_rig import Cluster, NoScene, main, wait_for

PATIENCE = 20


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abc"), etcd=True)
    primary = cluster.settle()
    for name in "de":
        if cluster.cli("member add", primary, f"{name}={cluster.host(name)}:7100")[0]:
            raise NoScene(f"{name} was not added")
        cluster.zones[name] = None
        if control:
            cluster.start(name)
    cluster.settle()
    time.sleep(2)

    cluster.etcd.kill()
    cluster.etcd.wait()
    shutil.rmtree(f"{cluster.dir}/etcd")
    cluster.start_etcd()
    cluster.recover("a")
    for name in "de":
        if not cluster.alive(name):
            cluster.start(name)
    wait_for(lambda: cluster.facts("a").get("epoch", 0) > 1000, 20, "restart on the recovered value")
    if primary := wait_for(cluster.primary, PATIENCE):
        return False, f"{primary} serves after the recovery"
    if not all(map(cluster.alive, cluster.zones)):
        raise NoScene("a member is not running")
    return True, f"all five members run, and nobody led for {PATIENCE} s: {cluster.facts('a').get('troubles')}"


main(scene)
