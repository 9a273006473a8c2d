# case: B642 mended
"""A node whose deleted store has no room to be written again restarts all the same, and so destroys it.

A cluster of two is restored from an archive, so its data lies in `.run` files, and its pools are almost empty.
Each disk has 240 MB of data and 110 MB free. A clean-up job deletes the files in `store/`.
With no room for a copy, a node is to go on in the open files, so that an operator can make room or an archive.
Instead it leaves out the runs that do not fit, puts back the small pool, and restarts in place.

With `control` the disks have room. It mounts disks, so it needs a mount namespace of its own.
"""

import glob
import os
import shutil
import subprocess
import time

from archives_rig import ROOT, Cluster, main, run, wait_for
from storage_rig import need, value

KEYS, SIZE, FREE = 24_000, 10_000, 110_000_000


def make_archive(program: str) -> str:
    cluster = Cluster(program, 7000, nodes=2).create()
    connection = cluster.connect(cluster.primary())
    for at in range(0, KEYS, 100):
        commands = [("SET", n, value(n, SIZE)) for n in range(at, at + 100)]
        wait_for("writes", lambda commands=commands: set(connection.pipe(commands)) == {"OK"})
    # Compaction settles.
    need(run(program, "verify", cluster.address(0))[0] == 0, "verify failed")
    time.sleep(12)
    code, text = run(program, "backup", cluster.address(0), f"{ROOT}/archive", "--rate", "1GiB")
    need(code == 0, text)
    cluster.destroy()
    return f"{ROOT}/archive"


def count_right(cluster: Cluster, i: int) -> int | str:
    right = 0
    try:
        connection = cluster.connect(i)
        for at in range(0, KEYS, 100):
            found = connection("MGET", *range(at, at + 100))
            if not isinstance(found, list):
                return str(found)
            right += sum(it == value(at + n, SIZE) for n, it in enumerate(found))
    except OSError as error:
        return repr(error)
    return right


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    archive = make_archive(program)
    cluster = Cluster(program, 7100, nodes=2)
    folders = [f"{cluster.dir}/n{i}" for i in cluster.nodes]
    for folder in folders:
        os.mkdir(folder)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1200m", "tmpfs", folder], check=True)
    try:
        code, text = cluster.restore(archive)
        need(code == 0, text)
        cluster.start_all(60)
        for folder in [] if is_control else folders:
            size = shutil.disk_usage(folder).used + FREE
            subprocess.run(["mount", "-o", f"remount,size={size}", folder], check=True)
        time.sleep(1)
        for folder in [] if is_control else folders:
            runs = sum(map(os.path.getsize, glob.glob(f"{folder}/store/*.run")))
            need(runs > shutil.disk_usage(folder).free, "the runs have room for their copies")
        for path in glob.glob(f"{cluster.dir}/n?/store/*"):
            os.remove(path)
        time.sleep(8)
        # The operator makes room.
        for folder in folders:
            subprocess.run(["mount", "-o", "remount,size=2g", folder], check=True)
        time.sleep(8)
        found = [count_right(cluster, i) for i in cluster.nodes]
        for folder in folders:
            with open(f"{folder}.log") as log:
                print(*[line[:250].rstrip() for line in log if ".run" not in line][-6:], sep="\n")
        return found != [KEYS, KEYS], f"of {KEYS} keys, the nodes have {found}"
    finally:
        for folder in folders:
            subprocess.run(["umount", "-l", folder], check=False)


main(scene)
