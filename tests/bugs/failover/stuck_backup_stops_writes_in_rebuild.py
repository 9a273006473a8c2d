# case: B418 mended
"""While one backup is rebuilt, another whose disk is stuck gets every write refused, though a dead one would not.

Of three nodes, c's disk hangs. It leaves the sync set, and writes go on. Then b is rebuilt. It goes on saving the
log, but admission control now waits for c's replay, which stands still. So writes get "-TRYAGAIN the primary is
overloaded" for as long as the copy takes.

failover.md: a node that is rebuilt "goes on saving writes". storage.md: a backup that is paused or has not
kept up costs writers nothing. P120: "Writes go on while any one backup runs, even one that has lost its store."

With `control` c is killed, which is the worse fault, and no write is held up.
"""

import os
import time
from pathlib import Path

from shim import Shim
from zones_rig import Cluster, NoScene, main

HANGING_DISK = r"""
int fdatasync(int fd) {
    while (!access(HANGS, F_OK)) struck(), usleep(50000);
    return syscall(SYS_fdatasync, fd);
}
"""


class HangingCluster(Cluster):
    def start(self, name: str) -> None:
        if name == "c":
            with Shim(HANGING_DISK, HANGS=f'"{self.dir}/hangs"').preloaded():
                super().start(name)
        else:
            super().start(name)


def longest_gap(cluster: Cluster, seconds: float) -> float:
    acknowledged = [time.time()]
    while time.time() < acknowledged[0] + seconds:
        if (reply := cluster.ask("a", "SET", "key", 1, timeout=10)) == "OK":
            acknowledged.append(time.time())
        else:
            print(reply)
        time.sleep(0.05)
    return max(later - earlier for earlier, later in zip(acknowledged, [*acknowledged[1:], time.time()], strict=True))


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cluster = HangingCluster(binary, dict.fromkeys("abc"), extra=["--rebuild-rate", "2MiB"])
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    writer = cluster.conn("a", 30)
    for index in range(500):
        writer("SET", f"key:{index}", os.urandom(100_000))
    if control:
        cluster.kill("c")
    else:
        Path(cluster.dir, "hangs").touch()
    if longest_gap(cluster, 6) > 3 or cluster.cli("rebuild", "a", "b")[0] != 0:
        raise NoScene("writes did not go on, or the rebuild was refused")
    gap = longest_gap(cluster, 15)
    return gap > 5, f"during the rebuild, no write was taken for {gap:.1f} s"


main(scene)
