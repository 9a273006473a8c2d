# case: B420 mended
"""`status` has no `Zones:` line though one of three zones is full, and the loss of another then stops all writes.

Three nodes run in three zones. c1's disk is nearly full, so it takes no more of the log. `status` reports that disk,
but has no `Zones:` line and no `zone_risk`, as it has for a zone that is down or stuck. Then zone b is lost, and no
write is taken any more.

deploying.md: "If the cluster would not survive the loss of some zone, a line that starts with `Zones:` says why."

With `control` c1 has room, and writes go on.
"""

import atexit
import os
import time

from operator_rig import own_mounts
from zones_rig import Cluster, NoScene, main, sh, wait_for


class SmallDiskCluster(Cluster):
    def start(self, name: str) -> None:
        if name == "c1":
            sh(f"mkdir {self.dir}/c1 && mount -t tmpfs -o size=2G disk {self.dir}/c1")
            atexit.register(os.system, f"umount -l {self.dir}/c1")
        super().start(name)


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cluster = SmallDiskCluster(binary, {"a1": "a", "b1": "b", "c1": "c"})
    if cluster.settle() != "a1":
        raise NoScene("a1 is not the primary")
    if not control:
        sh(f"mount -o remount,size=150M {cluster.dir}/c1")
        wait_for(lambda: "c1 takes no log" in cluster.status("a1"), 10, "full backup")
    for _ in range(50):
        cluster.primary(["a1"])
        time.sleep(0.1)
    if "Zones:" in cluster.status("a1"):
        return False, "status warns that the loss of a zone would not be survived"
    cluster.kill("b1")
    time.sleep(2)
    if wait_for(cluster.primary, 10):
        return False, "writes went on without zone b"
    return True, f"status had no Zones: line, yet without zone b writes get: {cluster.ask('a1', 'SET', 'key', 1)}"


own_mounts()
main(scene)
