# case: B469 mended
# nodes may exit: the stranger halts once it finds that it is no member
"""A node that is no member stops a healthy cluster, if its folder comes from a rehearsal on a copy of that cluster.

The folders of a and b are copied, and brought up for a rehearsal with `recover --force` under another coordinator.
That copy gets a new member, c. Later, while the real cluster serves, c is started once with the real coordinator's URL.
The real cluster has never heard of c, and 0.3.0 just tells it so. Now c records an objection, and nobody leads.
Emptying c's folder, as `status` advises, does not help, since only a member can withdraw its objection.

The changelog (B356): "a node on the wrong coordinator stops no other node".

With `control`, c's folder is emptied first.
"""

import shutil
import time

from zones_rig import Cluster, main, sh, wait_for


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("ab"), etcd=True)
    cluster.settle()
    time.sleep(2)
    # The rehearsal borrows the addresses, so the real nodes are stopped meanwhile.
    cluster.kill("a", "b")
    real, cluster.url = cluster.url, cluster.url + "-rehearsal"
    sh(f"cd {cluster.dir} && mkdir real && mv a b real && cp -a real/a real/b .")
    cluster.recover("a", "--force")
    cluster.start("a")
    cluster.start("b")
    if not wait_for(cluster.primary, 4):
        cluster.cli("accept-loss", "a", "--yes")
    cluster.cli("member add", cluster.settle(), f"c={cluster.host('c')}:7100")
    cluster.zones["c"] = None
    cluster.start("c")
    cluster.settle()
    time.sleep(2)
    cluster.kill("a", "b", "c")

    cluster.url = real
    for name in "ab":
        cluster.wipe(name)
        shutil.move(f"{cluster.dir}/real/{name}", cluster.dir)
        cluster.start(name)
    cluster.settle()
    if control:
        cluster.wipe("c")
    cluster.start("c")
    cluster.nodes["c"].wait(20)
    print("c:", cluster.log("c", 1))
    time.sleep(3)
    if primary := wait_for(cluster.primary, 8):
        return False, f"{primary} serves on"
    # What `status` advises if the folder is wrong.
    cluster.wipe("c")
    cluster.start("c")
    if wait_for(cluster.primary, 8):
        return True, "no node took writes until c was started on an empty folder"
    return True, f"no node takes writes, even after a start of c on an empty folder:\n{cluster.status('a')}"


main(scene)
