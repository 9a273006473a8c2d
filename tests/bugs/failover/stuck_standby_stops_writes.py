# case: B496 mended
"""While one of three zones is down, a stuck store on the backup in the second zone gets every write refused.

a1 (the primary) and a2 run in zone a, b1 in b and c1 in c. c1 is down. Then the syncs of b1's store hang, while its
log is saved as promptly as ever. The primary takes b1 for a standby that must keep up, although b1 could not take over
with c1 down. b1's store reports full pressure, so the gate shuts. With no writes, b1 never lags, and so is never
given up. 0.3.0 lets b1 fall behind alone, and so does this build if c1 is not a member at all.

storage.md: a backup that "has not kept up with the present load for 10 s" costs writers nothing.
P120: "Writes go on while any one backup runs, even one that has lost its store."

With `control`, c1 is no member.
"""

import os
import time
from pathlib import Path

from shim import Shim
from zones_rig import Cluster, NoScene, main

HANGING_STORE = r"""
#include <stdio.h>
static void hang(int fd) {
    char link[64], path[512] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/b1/store"))
        while (!access(HANGS, F_OK)) struck(), usleep(50000);
}
int fdatasync(int fd) { hang(fd); return syscall(SYS_fdatasync, fd); }
int fsync(int fd) { hang(fd); return syscall(SYS_fsync, fd); }
"""
SECONDS = 35


class HangingCluster(Cluster):
    def start(self, name: str) -> None:
        if name == "b1":
            with Shim(HANGING_STORE, HANGS=f'"{self.dir}/hangs"').preloaded():
                super().start(name)
        else:
            super().start(name)


def scene(binary: str, control: bool) -> tuple[bool, str]:
    names = ["a1", "a2", "b1"] + ["c1"] * (not control)
    cluster = HangingCluster(binary, {name: name[0] for name in names})
    if cluster.settle() != "a1":
        raise NoScene("a1 is not the primary")
    if not control:
        cluster.kill("c1")
    cluster.settle()
    Path(cluster.dir, "hangs").touch()

    writer, began = cluster.conn("a1", 30), time.time()
    saved, refusals, count = [0] * SECONDS, set(), 0
    while (second := int(time.time() - began)) < SECONDS:
        count += 1
        if (reply := writer("SET", f"key:{count}", os.urandom(20_000))) == "OK":
            saved[second] += 1
        else:
            refusals.add(reply)
        time.sleep(0.004)
    print(cluster.status("a1"), *refusals, f"writes in each second: {saved}", sep="\n")
    first, last = sum(saved[:2]) / 2, sum(saved[-10:]) / 10
    return last < first / 5, f"{first:.0f} writes a second at first, and {last:.0f} in the last 10 s"


main(scene)
