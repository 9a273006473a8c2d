# case: B284 mended
"""On a nearly full disk, `FLUSHALL` makes `ONCE` forget numbers that the contract says are remembered.

A client makes 100 writes under `ONCE`, whose replies take 400 KB together. The disk gets nearly full, and an admin
sends `FLUSHALL`. The repeat of number 90 then gets -TOOOLD in place of its reply, and so does number 50, which was
never used. No write runs twice. clients.md admits this, and the contract does not.

Promise (contract.md): "A client's latest 1,024 numbers are remembered until ten minutes after its last use."

`control` leaves the disk with room. It needs root, to mount a small file system in a namespace of its own.
"""

import atexit
import ctypes
import os
import subprocess
import sys
import tempfile
import time
from typing import Any
from unittest import mock

from cluster import Cluster, Conn, Err

CLONE_NEWNS = 0x20000
LEFT_FREE = 100 << 20


def small_disk() -> Any:
    if ctypes.CDLL(None).unshare(CLONE_NEWNS):
        raise OSError("cannot make a mount namespace")
    folder = tempfile.mkdtemp()
    atexit.register(os.rmdir, folder)
    subprocess.run(["mount", "--make-rprivate", "/"], check=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "none", folder], check=True)
    atexit.register(subprocess.run, ["umount", folder])
    return folder


def fill(folder: str, connection: Conn) -> Any:
    """Says whether the primary came to refuse writes."""
    disk = os.statvfs(folder)
    with open(os.path.join(folder, "filler"), "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, disk.f_bavail * disk.f_frsize - LEFT_FREE)
    for _ in range(100):
        if "nearly full" in connection("SET", "probe", 1):
            return True
        time.sleep(0.1)
    return False


def main() -> int:
    folder = small_disk()
    with mock.patch("tempfile.mkdtemp", return_value=tempfile.mkdtemp(dir=folder)):
        cluster = Cluster(sys.argv[1], 7000)
    connection = cluster.conn(cluster.ready())
    value = os.urandom(4000)
    connection("SET", "key", value)
    connection.pipe([("ONCE", "client", n, "GETSET", "key", value) for n in range(1, 102) if n != 50])
    if "control" not in sys.argv[2:] and not fill(folder, connection):
        print("no scene: the disk did not count as full")
        return 2
    flushed = connection("FLUSHALL")
    if os.path.exists(filler := os.path.join(folder, "filler")):
        os.unlink(filler)
    for _ in range(100):
        if connection("SET", "probe", 1) == "OK":
            break
        time.sleep(0.1)

    used, unused = (connection("ONCE", "client", n, "GETSET", "key", value) for n in (90, 50))
    print(
        f"FLUSHALL: {flushed}; number 90 of 101: {'its reply' if used == value else used}; unused number 50: {unused}"
    )
    if isinstance(used, Err) and not used.startswith("TOOOLD"):
        return 2
    return int(used != value)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"no scene: {error!r}")
        sys.exit(2)
