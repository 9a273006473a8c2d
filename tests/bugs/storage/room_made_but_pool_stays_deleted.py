# case: B530 mended
"""An operator makes room for a deleted pool before stopping the nodes, as told, and all the data is lost anyway.

Each node's `store/pool` is deleted while its disk has less room than the pool takes. The nodes say so, and `verify`
fails. The operator grows the disks, waits ten seconds, and restarts the nodes cleanly. But a node tries again only at
its next checkpoint, which an idle cluster does not take, even as it stops. So the only copies go with the processes.

Promise (integrity.md): "A deleted `pool` is written again [...] If there is no room for that, the node logs an error
and fails `verify`: make room or an archive before you stop it."

`control` runs `verify` again after making room. It needs root, to mount file systems in a namespace of its own.
"""

import atexit
import ctypes
import os
import subprocess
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
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1100m", "none", disk], check=True)
        atexit.register(subprocess.run, ["umount", "-l", disk])
    cluster.start_all()
    cluster.fill(range(2000), size=100_000)
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    time.sleep(2)
    for _ in range(3):
        for disk in disks:
            now = os.statvfs(disk)
            size = (now.f_blocks - now.f_bfree) * now.f_frsize + (50 << 20)
            subprocess.run(["mount", "-o", f"remount,size={size}", disk], check=True)
        time.sleep(1)
    for folder in cluster.folders:
        os.unlink(f"{folder}/store/pool")
    for i in range(2):
        need(wait_for(lambda i=i: "no room to write it again" in str(cluster.log(i)), 10), "it had room")
    need(cluster.command("verify", 0)[0] != 0, "verify passed")

    for disk in disks:
        subprocess.run(["mount", "-o", "remount,size=1500m", disk], check=True)
    if is_control:
        cluster.command("verify", 0)
    time.sleep(10)
    pools = [os.path.exists(f"{folder}/store/pool") for folder in cluster.folders]
    for process in cluster.processes.values():
        process.terminate()
    for i in range(2):
        cluster.processes[i].wait()
        cluster.start(i)
    is_back = cluster.wait_until_all_serve(15)
    status = cluster.command("status", 0)[1]
    return not is_back, f"pools on disk 10 s after room was made: {pools}; after a restart:\n{status}"


if __name__ == "__main__":
    run(scene)
