# case: B332 mended
"""The scrub and `verify` read the page cache, so they miss bit rot on the disk.

Each of three nodes has its own ext4 disk on a loop device (this needs root). One after another, each
disk gets one flipped bit in a stored value, a different value on each. After each flip `abreast verify`
runs, and the cluster is given time to repair what it found. At last the machines are rebooted: the
nodes stop cleanly, and their disks are unmounted and mounted again.

The promise (integrity.md): "The scrub also finds bit rot on a disk", and (storage.md) `verify` and the
scrub "check every byte of each run against its checksums".
In the control the kernel has dropped the store's pages before each `verify`.
"""

import atexit
import mmap
import os
import shutil
import subprocess
import sys
import tempfile
import time
from typing import Any

import layout
from storage_rig import Cluster, need, run, value, wait_for

KEYS = 5000


def sh(*words: Any) -> None:
    subprocess.run(words, check=True, capture_output=True)


def flip_bit_on_disk(image: str, stored: Any) -> Any:
    """Flips a bit of every copy of `stored` below the file system, and says how many there were."""
    flipped, at = 0, 0
    with open(image, "r+b") as file, mmap.mmap(file.fileno(), 0) as disk:
        while True:
            try:
                at = os.lseek(file.fileno(), at, os.SEEK_DATA)
            except OSError:
                return flipped
            end = os.lseek(file.fileno(), at, os.SEEK_HOLE)
            while (at := disk.find(stored, at, end)) >= 0:
                disk[at] ^= 1
                flipped += 1
            at = end


def drop_pages(folder: str) -> None:
    for path in [layout.pool(folder), *layout.runs(folder)]:
        with open(path, "rb") as file:
            os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    shelf = tempfile.mkdtemp(prefix="storage-")
    atexit.register(shutil.rmtree, shelf, ignore_errors=True)
    images, mounts = ([f"{shelf}/{kind}{i}" for i in range(3)] for kind in ("image", "disk"))
    for image, mount in zip(images, mounts, strict=False):
        sh("truncate", "-s", "2G", image)
        sh("mkfs.ext4", "-q", image)
        os.mkdir(mount)
        sh("mount", "-o", "loop", image, mount)
        atexit.register(subprocess.run, ["umount", mount])
    cluster = Cluster(binary, options=("--memory", "256MiB"))
    cluster.folders = [f"{mount}/data" for mount in mounts]
    cluster.start_all()
    cluster.fill(range(KEYS))
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    time.sleep(3)

    missed = 0
    for i in range(3):
        need(flip_bit_on_disk(images[i], value(1000 * i + 500)[100:112]), "the value is not on the disk")
        if is_control:
            drop_pages(cluster.folders[i])
        passed = cluster.command("verify", (i + 1) % 3)[0] == 0
        if not is_control and i == 0:
            wait_for(lambda: os.path.exists(f"{cluster.folders[0]}/kept"), 70)  # A whole pass of the scrub.
        time.sleep(2)
        need(
            wait_for(lambda: cluster.wait_until_all_serve(1) and cluster.command("verify", 0)[0] == 0, 40), "no repair"
        )
        missed += passed and not os.path.exists(f"{cluster.folders[i]}/kept")

    for process in cluster.processes.values():
        process.terminate()
    for i in range(3):
        cluster.processes[i].wait()
        sh("umount", mounts[i])
        sh("mount", "-o", "loop", images[i], mounts[i])
    cluster.start_all()

    def has_all_keys() -> bool:
        everything = [f"key:{n}" for n in range(KEYS)]
        return any(cluster.ask(i, "MGET", *everything) == list(map(value, range(KEYS))) for i in range(3))

    is_whole = wait_for(has_all_keys, 40)
    if not is_whole:
        print(cluster.command("status", 0)[1])
    fate = "all keys can be read" if is_whole else f"no node has the data, and the primary is {cluster.primary()}"
    return missed > 0, f"verify missed the rot on {missed} of 3 disks; after the reboot {fate}"


if os.environ.setdefault("STORAGE_MOUNTS", "shared") == "shared" and os.geteuid() == 0:
    os.environ["STORAGE_MOUNTS"] = "own"
    os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])
run(scene)
