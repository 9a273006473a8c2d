# case: B444 mended
"""A backup whose disk hangs gains a thread, five descriptors and more log in memory every five seconds.

c's syncs hang, so it stops reading the log, and after 5 s the primary gives that connection up and opens another.
c takes another group of batches from it, on a new thread, which then waits for the first. That goes on for as long
as the disk hangs, up to 256 threads. Large values only make it quick: c is past its memory bound in about a minute.

storage.md, P73: a node stays within 1.1 times `--memory` and 200 MiB.

With `control` the disk does not hang, and c takes the same writes within its bound.
"""

import os
import re
import time
from pathlib import Path

from shim import Shim
from zones_rig import Cluster, NoScene, main

BOUND_MIB = 1.1 * 64 + 200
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


def usage(pid: int) -> tuple[int, int]:
    """The resident MiB, and the threads."""
    resident, threads = re.findall(r"(?:VmRSS|Threads):\s*(\d+)", Path(f"/proc/{pid}/status").read_text())
    return int(resident) >> 10, int(threads)


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cluster = HangingCluster(binary, dict.fromkeys("abc"))
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    if not control:
        Path(cluster.dir, "hangs").touch()
    writer, pid, peak = cluster.conn("a", 30), cluster.nodes["c"].pid, 0
    for second in range(90):
        if second % 3 == 0 and (reply := writer("SET", "picture", os.urandom(20 << 20))) != "OK":
            raise NoScene(reply)
        time.sleep(1)
        resident, threads = usage(pid)
        peak = max(peak, resident)
        if second % 10 == 0:
            print(f"{second} s: {resident} MiB, {threads} threads")
        if peak > BOUND_MIB:
            break
    return peak > BOUND_MIB, f"c took {peak} MiB within {second + 1} s, and its bound is {BOUND_MIB:.0f}"


main(scene)
