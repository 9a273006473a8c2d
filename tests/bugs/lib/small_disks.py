"""Gives each node of a cluster a small disk of its own, and fills it. It needs root."""

import atexit
import contextlib
import ctypes
import os
import shutil
import subprocess

from storage_rig import Cluster, need, wait_for

CLONE_NEWNS = 0x20000


class SmallDisks:
    """File systems in memory, in a mount namespace of this script's. Each data folder moves into one."""

    def __init__(self, cluster: Cluster, mib: int = 1200) -> None:
        need(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot make a mount namespace")
        subprocess.run(["mount", "--make-rprivate", "/"], check=True)
        self.paths, cluster.folders = cluster.folders, [f"{path}/data" for path in cluster.folders]
        for path in self.paths:
            os.mkdir(path)
            subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "none", path], check=True)
            atexit.register(subprocess.run, ["umount", "-l", path])

    def resize(self, mib: int) -> None:
        for path in self.paths:
            subprocess.run(["mount", "-o", f"remount,size={mib}m", path], check=True)

    def leave_free(self, size: int) -> None:
        """Another program takes the rest of what is free now, and nothing that a node releases meanwhile."""
        for path in self.paths:
            need(wait_for(lambda path=path: fill(path, size), 30), "a disk could not be filled")


def fill(path: str, left: int) -> bool:
    with contextlib.suppress(OSError), open(f"{path}/filler", "ab") as filler:
        if (size := shutil.disk_usage(path).free - left) > 0:
            os.posix_fallocate(filler.fileno(), filler.tell(), size)
        return True
    return False
