# case: B414 mended
"""A routine restart of one backup makes a nearly full one fill its disk completely, and it never comes back.

Of three nodes, c has the smallest disk. It becomes nearly full and takes no more of the log, so as to keep its
reserve, and writes go on. Then b is stopped for five seconds and started again. Meanwhile c takes the whole backlog
that it had no room for, until its disk and its reserve are used up. After `FLUSHALL` it stays out for good.

storage.md: such a backup "takes a copy once the primary's store has shrunk to fit in its free space".
runbooks.md: delete data, "and the cluster recovers by itself"; deletions help such a backup if under about 200 MiB
of data remains.

With `control` b is not restarted, and c serves again after the `FLUSHALL`.
"""

import atexit
import os
import signal
import time

from operator_rig import own_mounts
from zones_rig import Cluster, NoScene, main, sh, wait_for


class SmallDiskCluster(Cluster):
    def start(self, name: str) -> None:
        if name == "c":
            sh(f"mkdir {self.dir}/c && mount -t tmpfs -o size=740M disk {self.dir}/c")
            atexit.register(os.system, f"umount -l {self.dir}/c")
        super().start(name)


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cluster = SmallDiskCluster(binary, {"a": None, "b": None, "c": None})
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    writer = cluster.conn("a", 30)
    for index in range(9000):
        if (reply := writer("SET", f"key:{index}", os.urandom(100_000))) != "OK":
            raise NoScene(reply)
    wait_for(lambda: "c takes no log" in cluster.status("a"), 10, "full backup")
    if not control:
        cluster.kill("b", how=signal.SIGTERM)
        time.sleep(5)
        cluster.start("b")
    wait_for(lambda: cluster.ask("a", "FLUSHALL", timeout=10) == "OK", 30, "flush")
    began = time.time()
    # The old data leaves the disks at the next checkpoint, which this brings forward.
    cluster.cli("verify", "a", timeout=2)
    if wait_for(cluster.settled, 45):
        return False, f"c served again {time.time() - began:.1f} s after the flush"
    print(cluster.status("a"))
    return True, "c was still out 45 s after all data had been deleted"


own_mounts()
main(scene)
