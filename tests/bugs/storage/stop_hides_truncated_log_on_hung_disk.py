# case: B718 mended
"""A node that has noticed the truncation of its log, and whose disk then hangs, gives up its stop and exits with 0.

Promise (upgrading.md): a node exits with 0 only if all that it holds is on its disk.
With `control` nothing is truncated and nothing hangs, and the status must be 0.
"""

import glob
import os

from shim import Shim
from storage_rig import Cluster, need, run, wait_for

HUNG_DISK = r"""
#include <stdio.h>

ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t at) {
    char link[32], path[512] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    if (!access(SWITCH, F_OK) && readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/n2/log/") && on_thread(""))
        sleep(600);
    return syscall(SYS_pwrite64, fd, bytes, size, at);
}
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program)
    shim = Shim(HUNG_DISK, SWITCH=f'"{cluster.root}/hung"')
    with shim.preloaded():
        cluster.start_all()
    need(cluster.primary() != 2 and cluster.command("verify", 0)[0] == 0, "n2 is no sound backup")
    cluster.fill(range(100))
    need(wait_for(lambda: cluster.ask(2, "DBSIZE") == 100, 30), "n2 is behind")
    if not is_control:
        open(f"{cluster.root}/hung", "x").close()
        for path in glob.glob(f"{cluster.folders[2]}/log/*.log"):
            os.truncate(path, 0)
        need(wait_for(lambda: any("cut short" in line for line in cluster.log(2)), 30), "n2 has not noticed")
    cluster.processes[2].terminate()
    code = cluster.processes[2].wait(60)
    if not is_control:
        shim.assert_struck()
    return code != (0 if is_control else 1), f"exit code {code}: {cluster.log(2)[-1]}"


if __name__ == "__main__":
    run(scene)
