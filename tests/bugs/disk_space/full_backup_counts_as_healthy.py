# case: B413 mended
# nodes may exit: one is removed from the cluster
"""A full backup that takes no log still counts as healthy, so removing another member stops all writes for 10 s.

Four nodes run in two zones: a1 (the primary), a2, b1 and b2. b2's disk is nearly full, so it takes no more of the
log, as documented, and writes go on. The operator removes b1. That should be refused at once, since b2 cannot
stand in for it. Instead b1 stops counting, b2 goes on leaving the log to b1, and no write is answered until the
command gives up with "may or may not take effect".

upgrading.md: "The removal is refused unless another backup is healthy and has an intact store".

With `control` b2 has room, and the removal stops no write.
"""

import atexit
import itertools
import os
import threading
import time

from operator_rig import own_mounts
from zones_rig import Cluster, NoScene, main, sh, wait_for


class SmallDiskCluster(Cluster):
    def start(self, name: str) -> None:
        if name == "b2":
            sh(f"mkdir {self.dir}/b2 && mount -t tmpfs -o size=2G disk {self.dir}/b2")
            atexit.register(os.system, f"umount -l {self.dir}/b2")
        super().start(name)


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cluster = SmallDiskCluster(binary, {"a1": "a", "a2": "a", "b1": "b", "b2": "b"})
    if cluster.settle() != "a1":
        raise NoScene("a1 is not the primary")
    if not control:
        sh(f"mount -o remount,size=150M {cluster.dir}/b2")
        wait_for(lambda: "b2 takes no log" in cluster.status("a1"), 10, "full backup")
    writer = cluster.conn("a1", 40)
    for _ in range(20):
        if writer("SET", "key", "value") != "OK":
            raise NoScene("writes do not go on")
        time.sleep(0.05)

    removal = threading.Thread(target=lambda: print(cluster.cli("member remove", "a1", "b1")))
    removal.start()
    acknowledged = [time.monotonic()]
    while removal.is_alive():
        if writer("SET", "key", "value") == "OK":
            acknowledged.append(time.monotonic())
    acknowledged.append(time.monotonic())
    gap = max(later - earlier for earlier, later in itertools.pairwise(acknowledged))
    return gap > 3, f"no write was acknowledged for {gap:.1f} s"


own_mounts()
main(scene)
