# case: B527 mended
"""On a full disk, a FLUSHALL that has megabytes of scripts to keep says OK, and the space never comes back.

A cluster has 60 MB of keys, and 8 MB of scripts from SCRIPT LOAD, which is where any application that keeps loading
scripts ends up. Another program fills the disks. The operator deletes keys until that is refused, stops the program,
and sends FLUSHALL. It is accepted, as any wipe of up to 8 MiB is, and its record takes the last of the reserve. The
checkpoint that would free the store needs as much again, and waits for ever. SCRIPT FLUSH is now refused too.

Promise (storage.md): "a node stops taking writes early enough, and keeps the space that it needs to free space".
features.md says that such a FLUSHALL may be refused, not that it is taken and then frees nothing.

`control` loads no scripts. It needs root, to mount small file systems in a namespace of its own.
"""

import atexit
import base64
import contextlib
import ctypes
import os
import subprocess
import threading
import time

from cluster import Err
from storage_rig import Cluster, need, run, value, wait_for

CLONE_NEWNS = 0x20000
KEYS = 60000


def hog(disks: list[str], stop: threading.Event) -> None:
    files = [os.open(f"{disk}/hog", os.O_CREAT | os.O_WRONLY) for disk in disks]
    while not stop.wait(0.005):
        for file in files:
            with contextlib.suppress(OSError):
                while os.write(file, bytes(1 << 20)):
                    pass


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    need(ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0, "cannot make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    cluster = Cluster(program, count=2, options=("--memory", "256MiB"))
    disks, cluster.folders = cluster.folders, [f"{disk}/data" for disk in cluster.folders]
    for disk in disks:
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "none", disk], check=True)
        atexit.register(subprocess.run, ["umount", "-l", disk])
    cluster.start_all()
    primary = cluster.primary()
    connection = cluster.connect(primary)
    for at in range(0, KEYS, 200):
        connection.pipe([("SET", value(n), 1) for n in range(at, at + 200)])
    for _ in range(0 if is_control else 80):
        connection("SCRIPT", "LOAD", b"return '%s'" % base64.b64encode(os.urandom(75000)))
    need(cluster.command("verify", primary)[0] == 0, "verify failed")

    for disk in disks:
        subprocess.run(["mount", "-o", "remount,size=350m", disk], check=True)
    stop = threading.Event()
    threading.Thread(target=hog, args=(disks, stop), daemon=True).start()
    need(wait_for(lambda: all(os.statvfs(disk).f_bavail == 0 for disk in disks), 20), "the disks did not fill")
    time.sleep(2)
    for at in range(0, KEYS // 2, 50):
        keys = [value(n) for n in range(at, at + 50)]
        if not wait_for(lambda keys=keys: not isinstance(cluster.ask(primary, "DEL", *keys), Err), 2):
            break
    stop.set()
    time.sleep(1)

    def free() -> list[int]:
        return [os.statvfs(disk).f_bavail * os.statvfs(disk).f_frsize >> 20 for disk in disks]

    need(max(free()) < 20, "the deletions made room")
    flushed = cluster.ask(primary, "FLUSHALL")
    if flushed.startswith("TRYAGAIN"):
        return False, f"FLUSHALL was refused, as the manual allows: {flushed}"
    has_room = wait_for(lambda: min(free()) > 40, 20)
    again = [cluster.ask(primary, *words) for words in (["SCRIPT", "FLUSH"], ["FLUSHALL"])]
    has_room = has_room or wait_for(lambda: min(free()) > 40, 5)
    return not has_room, f"FLUSHALL: {flushed}; MiB free afterwards: {free()}; SCRIPT FLUSH and FLUSHALL: {again}"


if __name__ == "__main__":
    run(scene)
