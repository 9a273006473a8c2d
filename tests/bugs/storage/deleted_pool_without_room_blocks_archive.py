# case: B470 mended
"""If a deleted `pool` has no room for its copy, the node fills its disk over and over, and no archive can be made.

Two nodes have 900 MiB of data on disks that are 70% full. A clean-up job deletes each one's `store/pool`. Both still
have it open, so nothing is lost yet, and the operator at once makes an archive on another disk. 0.3.0 makes it, and
goes on taking writes. This build tries for ever to copy the pool, refuses writes, and can make no checkpoint.

With `control` nothing is deleted. Needs root, for small disks, and 5 GB of memory.

usage: deleted_pool_without_room_blocks_archive.py ABREAST [control]
"""

import os
import shutil
import subprocess
import sys
import time

from operator_rig import BASE, Rig, own_mounts, run, verdict


def main() -> None:
    own_mounts()
    rig = Rig(sys.argv[1], n=2, disk_mib=3500).up()
    client = rig.conn(0)
    for n in range(950):
        client("MSET", *[word for i in range(100) for word in (f"{n}:{i}", os.urandom(10_000))])
    if rig.cli("verify", 0)[0] != 0:
        verdict(2, "could not load the data")
    time.sleep(2)
    for i in (1, 0):
        rig.resize(i, (shutil.disk_usage(rig.disk(i)).used >> 20) + 560)
    time.sleep(1)
    if client("SET", "a", 1) != "OK":
        verdict(2, "the disks are too full already")
    if "control" not in sys.argv:
        for i in rig.p:
            os.unlink(f"{rig.folder(i)}/store/pool")
    words = ["timeout", "40", rig.bin, "backup", f"127.0.0.1:{BASE + 1}", f"{rig.dir}/archive", "--rate", "1GiB"]
    code = subprocess.run(words, check=False).returncode
    print(rig.cli("status", 0)[1])
    is_stranded = any("no room to write it again" in rig.text(f"n{i}.log") for i in rig.p)
    if code == 0 and not is_stranded and "control" not in sys.argv:
        verdict(2, "the pools had room for their copies")
    verdict(code != 0, f"the archive exited with {code}, and a write gets: {rig.conn(0)('SET', 'a', 1)}")


run(main)
