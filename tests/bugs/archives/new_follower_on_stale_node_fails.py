# case: B534 mended
"""A new follower that is pointed at a stale backup makes an archive that can never be followed.

One backup has a full disk, and the others no longer have the log from where it stands. (A small disk makes
that take 400 MB of writes, and not the usual 4 GiB.) A follower is started on a new folder with that
backup's address, as `FOLLOW` in backup.env gives it. It begins the archive's log at the stale node's position, takes a
good copy from another node, and then exits with "its log has been trimmed", though every serving node has all the log
after that copy. Running it again fails too, even with the primary's address, and so does the manual's new folder.

Promise (archives.md): "If its node fails or falls behind, it turns to another". It exits as trimmed only if
"it was away for longer than --keep-log lasts".

`control` gives the follower the address of a backup that serves. It needs root.
"""

import atexit
import ctypes
import os
import subprocess

import layout
from archives_rig import ROOT, Cluster, Follower, main, spawn, wait_for
from cluster import Err

CLONE_NEWNS = 0x20000


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        raise OSError("cannot make a mount namespace")
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    cluster, stale = Cluster(program, 7000), 2
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "none", cluster.dir], check=True)
    atexit.register(subprocess.run, ["umount", "-l", cluster.dir])
    os.mkdir(own_disk := f"{cluster.dir}/n{stale}")
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500m", "none", own_disk], check=True)
    cluster.create()
    cluster.connect(cluster.primary())("SET", "key", "old")
    subprocess.run(["mount", "-o", "remount,size=150m", own_disk], check=True)
    connection = cluster.connect(cluster.primary())
    for _ in range(400):
        connection("SET", "key", os.urandom(1 << 20))
    wait_for("it to be stale", lambda: isinstance(cluster.connect(stale)("EXISTS", "key"), Err))
    # For its checkpoint.
    spawn([program, "verify", cluster.address(0)], f"{ROOT}/verify")
    wait_for("the log to be trimmed", lambda: all(layout.is_trimmed(f"{cluster.dir}/n{i}") for i in (0, 1)))

    def follow(node: int) -> Follower:
        follower = Follower(program, cluster.address(node), f"{ROOT}/archive")
        wait_for("an outcome", lambda: follower.process.poll() or "Following the log" in follower.output(), 40)
        return follower

    follower = follow(1 if is_control else stale)
    if follower.process.poll() is None:
        return False, follower.output()
    again = follow(cluster.primary())
    return True, f"{follower.output()}\nRun again with the primary's address, its status is {again.process.poll()}."


if __name__ == "__main__":
    main(scene)
