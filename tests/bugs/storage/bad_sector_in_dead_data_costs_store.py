# case: B551 mended
"""One bad sector inside an overwritten value costs a node its whole store, though zeros there are simply mended.

A backup's pool has a value of 100 KB that has been overwritten. One sector near the start of that old value gives EIO.
`verify` meets it, and the node sets its store aside and needs a whole copy.

Promise (storage.md): for damage in "data that a scan skips", such as large values that were overwritten, "No lookup
reads those bytes, so the node goes on." (runbooks.md) "If no live data depends on the damaged bytes, it only rewrites
that part."

`control` has zeros in that sector instead. It needs cc.
"""

import contextlib
import os
import time
from pathlib import Path

import layout
from archives_rig import Cluster, main, run
from shim import Shim

BAD_SECTOR = r"""
#include <sys/stat.h>
ssize_t pread64(int fd, void *buffer, size_t size, off64_t offset) {
    struct stat file;
    if (offset + size > START && offset < START + 4096 && !fstat(fd, &file) && file.st_ino == INODE) {
        struck();
        errno = EIO;
        return -1;
    }
    return syscall(SYS_pread64, fd, buffer, size, offset);
}
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, old = Cluster(program, 7000).create(), os.urandom(100_000)
    connection = cluster.connect(cluster.primary())
    connection("SET", "photo", old)
    for at in range(0, 30_000, 200):
        connection.pipe([("SET", n, os.urandom(1000)) for n in range(at, at + 200)])
    run(program, "verify", cluster.address(0))  # It takes a checkpoint.
    connection("SET", "photo", "new")
    run(program, "verify", cluster.address(0))
    cluster.kill(2)
    path = Path(layout.pool(f"{cluster.dir}/n2"))
    start = path.read_bytes().index(old[10_000:10_016]) // 4096 * 4096
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), start)

    shim = Shim(BAD_SECTOR, START=start, INODE=path.stat().st_ino)
    with contextlib.nullcontext() if is_control else shim.preloaded():
        cluster.start(2)
    cluster.wait_until_serving()
    _, verified = run(program, "verify", cluster.address(0))
    time.sleep(8)
    kept = [it.name for it in Path(cluster.dir).glob("n2/kept/store*")]
    return bool(kept), f"set aside: {kept}; verify: {verified}"


if __name__ == "__main__":
    main(scene)
