#!/usr/bin/env python3
# case: B84 mended -- ext4
# case: B84 mended -- no-birth
# case: B84 mended -- overlay
"""The power fails, and both nodes' file system comes back under another device number. Their folders must not be taken
for copies, which would stop the cluster. Then they really are replaced by copies, which must stop it.
  ext4      The file system is recovered from its journal.
  no-birth  It keeps no birth times.
  overlay   The folders are in the upper layer of an overlay, as in a container.
usage: remount_is_no_copy.py ABREAST ext4|no-birth|overlay   (exit 1: the bug shows; needs root and loop devices)"""

import atexit
import os
import shutil
import subprocess
import sys
import tempfile

from cluster import Cluster
from rewind import copy_files, judge, save, served, start, stop


def shell(command: str) -> None:
    subprocess.run(command, shell=True, check=True)


def mount(work: str, image: str) -> int:
    """Mounts the image over /dev/shm, where the cluster lives, and returns its device number."""
    disk = tempfile.mkdtemp(dir=work)
    shell(f"mount -o loop {work}/{image} {disk} && mkdir -p {disk}/upper {disk}/work")
    if sys.argv[2] == "overlay":
        shell(f"mount -t overlay overlay -o lowerdir={work}/lower,upperdir={disk}/upper,workdir={disk}/work /dev/shm")
    else:
        shell(f"mount --bind {disk}/upper /dev/shm")
    return os.stat("/dev/shm").st_dev


def reuse_inode(original: str, copy: str) -> None:
    """Gives the copy the original's inode number, as a restore into an emptied folder may."""
    number = os.stat(original).st_ino
    os.remove(original)
    for attempt in range(1000):
        shutil.copy2(copy, candidate := f"{original}.{attempt}")
        if os.stat(candidate).st_ino == number:
            return os.replace(candidate, copy)
    raise AssertionError("the inode number was not used again")


def shows() -> bool:
    work = tempfile.mkdtemp()
    os.environ.pop("ABREAST_SCRATCH", None)
    shell(f"mount -t tmpfs tmpfs {work} && mkdir {work}/lower")
    atexit.register(shell, f"umount -l {work} && rmdir {work}")
    inode_bytes = 128 if sys.argv[2] == "no-birth" else 256
    shell(f"truncate -s 4G {work}/before && mkfs.ext4 -q -m0 -I {inode_bytes} {work}/before")
    device = mount(work, "before")
    cl = Cluster(sys.argv[1], 27100, n=2)
    cl.ready()
    save(cl, "saved")
    stop(cl, 0, 1)
    # The image is still mounted, so it has only what was synced.
    shell(f"cp --sparse=always {work}/before {work}/after")
    assert mount(work, "after") != device
    start(cl, 0, 1)
    print("after the remount:", remounted := served(cl))
    cl.ready()
    stop(cl, 0, 1)
    for name in "n0", "n1":
        copy_files(cl, name, "copy")
        reuse_inode(f"{cl.dir}/{name}/seen.json", f"{cl.dir}/copy/seen.json")
        shell(f"rm -r {cl.dir}/{name} && mv {cl.dir}/copy {cl.dir}/{name}")
    start(cl, 0, 1)
    print("from copies:", copied := served(cl, 8))
    return bool(remounted != b"saved" or copied is not None)


if "private" not in sys.argv:
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv, "private"])
judge(shows)
