#!/usr/bin/env python3
# case: B267 mended
"""A nearly full disk took blocks that read and delete, though under ONCE their replies were saved.
Those filled it to the last byte. With that much saved, FLUSHALL then left the keys to be deleted one by one,
or was refused, and nothing gave the room back.
Should: such blocks are refused, FLUSHALL frees the disk at once, and no reply is lost. Needs root, for unshare -m.
usage: saved_replies_block_flushall.py ABREAST   (exit 1: the bug shows; 2: the scene could not be set)"""

import os
import shutil
import subprocess
import sys
import time
from collections.abc import Callable

import layout
from cluster import Cluster, Err

# Of 1 MiB each.
PHOTOS = 40


def eventually(is_so: Callable[[], bool]) -> bool:
    end = time.time() + 60
    while not (holds := is_so()) and time.time() < end:
        time.sleep(0.1)
    return holds


def main() -> int:
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=2g", "tmpfs", "/dev/shm"], check=True)
    os.environ["ABREAST_SCRATCH"] = "/dev/shm"
    cluster = Cluster(sys.argv[1], 24900, n=2, memory="256MiB")
    client = cluster.conn(cluster.ready())
    counted = client.pipe([("ONCE", "c", number, "INCR", "n") for number in range(1, 10)])
    if counted[-1] != 9 or client("SET", "long", os.urandom(300_000)) != "OK":
        return 2
    if isinstance(client("ONCE", "reader", 1, "GET", "long"), Err):
        return 2
    if any(client("SET", f"photo:{n}", os.urandom(1 << 20)) != "OK" for n in range(PHOTOS)):
        return 2
    if cluster.cli("verify", 0)[0] or cluster.du(layout.store("n0")) < PHOTOS:
        return 2
    size = (shutil.disk_usage("/dev/shm").used >> 20) + 200
    subprocess.run(["mount", "-o", f"remount,size={size}m", "/dev/shm"], check=True)
    if not eventually(lambda: "nearly full" in client("SET", "k", 1)):
        return 2

    block = client.pipe([("MULTI",), ("GET", "long"), ("DEL", "k"), ("ONCE", "reader", 2, "EXEC")])[-1]
    is_flushed = eventually(lambda: bool(client("FLUSHALL") == "OK"))
    is_flushed = is_flushed and eventually(lambda: bool(cluster.du(layout.store("n0")) < PHOTOS / 2))
    old, latest = (client("ONCE", "c", number, "DEL", "n") for number in (1, 9))
    print(f"the block: {str(block)[:60]}; flushed: {is_flushed}; repeats: {old}, {latest}")
    return 0 if isinstance(block, Err) and is_flushed and old == 1 and latest == 9 else 1


if "OWN_MOUNTS" not in os.environ:
    os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
sys.exit(main())
