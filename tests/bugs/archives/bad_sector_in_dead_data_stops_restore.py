# case: B535 mended
"""`check-backup` says that an archive with a bad sector can still be restored, and `restore` cannot restore it.

An archive has a value that was overwritten before it was made. One sector in the middle of that old value gives EIO.
`check-backup` says that no data depends on the damage: "it can still be restored". `restore` fails on that sector.

Promise (archives.md): "If the only damage is in data that had been deleted or overwritten, `check-backup` fails and
says so, but `restore` works and leaves those bytes out."

`control` has zeros in that sector instead. It needs cc.
"""

import contextlib
import os
from pathlib import Path

import layout
from archives_rig import ROOT, Cluster, SceneFailed, main, run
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
    cluster, archive, old = Cluster(program, 7000, nodes=2).create(), f"{ROOT}/archive", os.urandom(100_000)
    connection = cluster.connect(cluster.primary())
    connection("SET", "photo", old)
    for at in range(0, 30_000, 200):
        connection.pipe([("SET", n, os.urandom(1000)) for n in range(at, at + 200)])
    run(program, "verify", cluster.address(0))  # It takes a checkpoint.
    connection("SET", "photo", "new")
    run(program, "backup", cluster.address(1), archive)
    path = next(path for path in map(Path, layout.archived_runs(archive)) if old[50_000:50_016] in path.read_bytes())
    start = path.read_bytes().index(old[50_000:50_016]) // 4096 * 4096
    with open(path, "r+b") as file:
        os.pwrite(file.fileno(), bytes(4096), start)

    shim = Shim(BAD_SECTOR, START=start, INODE=path.stat().st_ino)
    with contextlib.nullcontext() if is_control else shim.preloaded():
        _, checked = run(program, "check-backup", archive)
        code, restored = Cluster(program, 7200).restore(archive)
    if "damaged" not in checked:
        raise SceneFailed(checked)
    return code != 0, f"check-backup: {checked}\nrestore: {restored}"


if __name__ == "__main__":
    main(scene)
