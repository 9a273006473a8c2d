# case: B365 mended
"""A bad stretch of 1 MiB in one node's old log keeps a restarted cluster down for minutes.

Three nodes hold 20 MB, all of it checkpointed, and are killed. On one backup, 1 MiB of the log behind
the checkpoint then gives EIO. Nobody needs those records. All three are started again.

The promises (recovery.md): a sector "counts as damaged once it has failed for 8 s"; (P43) after the whole
cluster is killed and started it serves again; (contract.md) "Within 60 s after any fault, every node
serves". In the control the stretch is one block.
"""

import time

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
    if (offset + size > START && offset < START + LENGTH && readlink(link, path, sizeof path - 1) > 0
        && strstr(path, "00000000000000000001.log")) {
        struck();
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, buffer, size, offset);
}
"""


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(binary)
    cluster.start_all()
    cluster.fill(range(2000), size=10_000)
    need(cluster.command("verify", 0)[0] == 0, "verify failed")  # It takes a checkpoint.
    damaged = (cluster.primary() + 1) % 3
    for i in range(3):
        cluster.processes[i].kill()
    for i in range(3):
        cluster.processes[i].wait()
    length = 4096 if is_control else 1 << 20
    library = built(SHIM, START=4 << 20, LENGTH=length)
    began = time.time()
    for i in range(3):
        cluster.start(i, **({"LD_PRELOAD": library} if i == damaged else {}))
    is_back = wait_for(lambda: cluster.primary() is not None, 150)
    took = time.time() - began
    return (
        took > 60,
        f"with {length >> 10} KiB of old log unreadable on one node, "
        f"the cluster took no write for {took:.0f} s (back now: {is_back})",
    )


run(scene)
