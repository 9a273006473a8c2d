"""On a full disk a deleted log is not written again, `verify` passes, and a clean restart then needs `accept-loss`.

Another program has filled the disks. To make room, the operator deletes every `*.log`. That frees nothing, since the
nodes have theirs open. They have no room for the copies, and do not use their reserves for them. The operator then
stops the nodes, makes room, and starts them. There is no primary.

Promise (formats.md): a deleted segment that a start would need is copied back, and "may draw on the reserve".

With `idle`, the logs must be back before any write, since a checkpoint that one brings on can hide the bug.
`control` leaves 100 MiB free. It needs root, to mount small file systems in a namespace of its own.
"""

import atexit
import contextlib
import ctypes
import glob
import os
import shutil
import subprocess
import sys
import time

from storage_rig import Cluster, need, run, wait_for

CLONE_NEWNS = 0x20000


def fill_up(disk: str) -> bool:
    """Takes what is free now, and nothing that a node releases meanwhile."""
    with contextlib.suppress(OSError), open(f"{disk}/filler", "ab") as filler:
        if free := shutil.disk_usage(disk).free:
            os.posix_fallocate(filler.fileno(), filler.tell(), free)
        return True
    return False


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    need(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    cluster = Cluster(program, count=2)
    disks, cluster.folders = cluster.folders, [f"{disk}/data" for disk in cluster.folders]
    for disk in disks:
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "none", disk], check=True)
        atexit.register(subprocess.run, ["umount", "-l", disk])
    cluster.start_all()
    cluster.fill(range(10000))
    # It waits for a checkpoint on every node. One still under way would draw on the reserve as the disk fills.
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    for disk in disks:
        subprocess.run(["mount", "-o", "remount,size=200m", disk], check=True)
    for disk in [] if is_control else disks:
        need(wait_for(lambda disk=disk: fill_up(disk), 30), "a disk could not be filled")
        need(os.path.getsize(f"{disk}/data/reserve") >= 16 << 20, "the reserve is gone")
    for path in glob.glob(f"{cluster.root}/n?/data/log/*.log"):
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
    time.sleep(3)
    if "idle" in sys.argv and not wait_for(lambda: all(glob.glob(f"{it}/log/*.log") for it in cluster.folders), 15):
        return True, "a log has not been written again"
    if not wait_for(lambda: any(cluster.ask(i, "DEL", "key:1") in (0, 1) for i in range(2)), 30):
        return True, "no node takes a deletion"
    time.sleep(2)
    for process in cluster.processes.values():
        process.terminate()
    for process, disk in zip(cluster.processes.values(), disks, strict=True):
        process.wait()
        subprocess.run(["mount", "-o", "remount,size=1200m", disk], check=True)
    for i in range(2):
        cluster.start(i)
    is_back = wait_for(lambda: all(cluster.ask(i, "EXISTS", "key:1", "key:9999") == 1 for i in range(2)), 15)
    status = cluster.command("status", 0)[1].splitlines()[-1]
    return not is_back, f"after a restart: {status}"


if __name__ == "__main__":
    run(scene)
