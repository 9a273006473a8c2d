# case: B696 mended
# case: B696 mended -- pool
# case: B709 mended -- hung
"""A stop that fails to put deleted files back, other than for want of room, exits with 0.

A backup's log is deleted, or with `pool` its pool, and it gets SIGTERM. Each write to the copy fails with `EIO`.
With `hung`, the first write never returns instead.

Promise (upgrading.md): a node that cannot make its files good exits with status 1.

With `control` nothing is deleted, and the status must be 0.
"""

import glob
import os
import sys

from shim import Shim
from storage_rig import Cluster, need, run

FAILING_COPIES = r"""
#include <stdio.h>

ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t at) {
    char link[32], path[512] = "";
    snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
    int is_draft = readlink(link, path, sizeof path - 1) > 0 && strstr(path, ".new");
    if (is_draft && (strstr(path, "/log/") || strstr(path, "/pool")) && struck()) {
        if (IS_HUNG) sleep(600);
        return errno = EIO, -1;
    }
    return syscall(SYS_pwrite64, fd, bytes, size, at);
}
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, shim = Cluster(program, count=2), Shim(FAILING_COPIES, IS_HUNG=int("hung" in sys.argv))
    with shim.preloaded():
        cluster.start_all()
    cluster.fill(range(100))
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    backup = 1 - cluster.primary()
    process, pattern = cluster.processes[backup], "store/pool" if "pool" in sys.argv else "log/*.log"
    paths = glob.glob(f"{cluster.folders[backup]}/{pattern}")
    need(paths, "there is nothing to delete")
    for path in [] if is_control else paths:
        os.unlink(path)
    process.terminate()
    code = process.wait(60)
    need(is_control or not any(map(os.path.exists, paths)), "the files are back")
    return code != (0 if is_control else 1), f"exit code {code}: {cluster.log(backup)[-1]}"


if __name__ == "__main__":
    run(scene)
