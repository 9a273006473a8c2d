# case: B369 mended
"""A bad stretch of disk that covers one small run file stops the node at every start.

A backup has been rebuilt, so its runs are files of their own. Every read of one of them, of a few
hundred KiB, then gives EIO. All other reads, writes and syncs of its disk work.

The promise (recovery.md): "A sector that returns `EIO` counts as damaged once it has failed for 8 s
while the rest of the disk worked", and (runbooks.md) the node then "takes a new copy by itself".
In the control the file's first block can still be read.
"""

import glob
import os
import time

import layout
from shim import built
from storage_rig import Cluster, need, run, wait_for

SHIM = r"""
#define _GNU_SOURCE
#include <errno.h>
#include <stdio.h>
#include <string.h>
#include <sys/syscall.h>
#include <unistd.h>
ssize_t pread64(int fd, void *buffer, size_t size, off64_t offset) {
    char link[40], path[4096] = "";
    sprintf(link, "/proc/self/fd/%d", fd);
    if (offset + size > START && readlink(link, path, sizeof path - 1) > 0
        && strstr(path, NAME) && !access(BAD, F_OK)) {
        struck();
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, buffer, size, offset);
}
"""


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, options=("--memory", "256MiB"))
    cluster.start_all()
    cluster.fill(range(6000))
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    backup = (cluster.primary() + 1) % 3
    store = layout.store(cluster.folders[backup])
    need(cluster.command("rebuild", 0, f"n{backup}")[0] == 0, "the rebuild was refused")
    need(
        wait_for(lambda: glob.glob(f"{store}/*.run"), 30) and cluster.wait_until_all_serve(30),
        "the rebuild did not end",
    )
    cluster.kill(backup)
    victim = max(glob.glob(f"{store}/*.run"), key=os.path.getsize)
    size = os.path.getsize(victim)
    # The marker goes with the store when that is set aside, so a new copy of the run lies on good sectors.
    open(f"{store}/.bad", "w").close()
    macros = {
        "START": 4096 if is_control else 0,
        "NAME": f'"store/{os.path.basename(victim)}"',
        "BAD": f'"{store}/.bad"',
    }
    library = built(SHIM, **macros)
    began = time.time()
    for _ in range(3):
        cluster.start(backup, LD_PRELOAD=library)
        wait_for(lambda: cluster.has_exited(backup) or cluster.serves(backup), 45)
        if cluster.serves(backup):
            return False, f"the node repaired itself in {time.time() - began:.0f} s"
        cluster.kill(backup)
    return (
        True,
        f"with one unreadable file of {size >> 10} KiB, three starts in a row ended with: {cluster.log(backup)[-1]}",
    )


run(scene)
