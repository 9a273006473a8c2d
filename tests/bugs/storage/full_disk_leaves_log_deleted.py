"""On a full disk a deleted log is not written again, `verify` passes, and a clean restart then needs `accept-loss`.

Another program has filled the disks. To make room, the operator deletes every `*.log`. That frees nothing, since the
nodes have theirs open. They have no room for the copies, and do not use their reserves for them. The operator then
stops the nodes, makes room, and starts them. There is no primary.

Promise (integrity.md): "A deleted segment of the log that a start would need is written again at once."

With `idle`, the logs must be back before any write, since a checkpoint that one brings on can hide the bug.
`control` leaves 100 MiB free. It needs root, to mount small file systems in a namespace of its own.
"""

import atexit
import contextlib
import ctypes
import glob
import os
import subprocess
import sys
import time

from storage_rig import Cluster, need, run, wait_for

CLONE_NEWNS = 0x20000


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
    for disk in disks:
        subprocess.run(["mount", "-o", "remount,size=200m", disk], check=True)
    for _ in range(0 if is_control else 30):
        time.sleep(0.1)
        for disk in disks:
            with contextlib.suppress(OSError), open(f"{disk}/filler", "ab", buffering=0) as filler:
                while filler.write(bytes(1 << 20)):
                    pass
    for path in glob.glob(f"{cluster.root}/n?/data/log/*.log"):
        os.unlink(path)
    time.sleep(3)
    if "idle" in sys.argv and not wait_for(lambda: all(glob.glob(f"{it}/log/*.log") for it in cluster.folders), 15):
        return True, "a log has not been written again"
    deleted = cluster.ask(cluster.primary(), "DEL", "key:1")
    time.sleep(2)
    for process in cluster.processes.values():
        process.terminate()
    for process, disk in zip(cluster.processes.values(), disks, strict=True):
        process.wait()
        subprocess.run(["mount", "-o", "remount,size=1200m", disk], check=True)
    for i in range(2):
        cluster.start(i)
    is_back = cluster.wait_until_all_serve(15)
    status = cluster.command("status", 0)[1].splitlines()[-1]
    return not is_back, f"DEL: {deleted}; after a restart: {status}"


if __name__ == "__main__":
    run(scene)
