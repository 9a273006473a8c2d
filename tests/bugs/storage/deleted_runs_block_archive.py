# case: B649 mended
"""Deleted runs that have no room to be written again can no longer be rescued by an archive.

A cluster of two is restored from an archive, so its data lies in `.run` files. Each disk has 160 MB of data and
30 MB free. A clean-up job deletes the runs. The nodes copy back those that fit, which takes the last free byte,
and mark the others as damaged. `abreast backup` then gives no archive, though every run is open and sound.

With `control` the disks have room. It mounts disks, so it needs a mount namespace of its own.
"""

import glob
import os
import shutil
import subprocess
import time

from archives_rig import ROOT, Cluster, main, run, wait_for
from storage_rig import need, value

KEYS, SIZE, FREE = 16_000, 10_000, 30_000_000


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
        for path in glob.glob(f"{cluster.dir}/n?/store/*.run"):
            os.remove(path)
        time.sleep(8)
        try:
            code, text = run(program, "backup", cluster.address(0), f"{ROOT}/rescue", timeout=30)
        except subprocess.TimeoutExpired:
            code, text = 1, "no answer in 30 s"
        return code != 0, f"with {[shutil.disk_usage(it).free for it in folders]} bytes free, backup gave: {text}"
    finally:
        for folder in folders:
            subprocess.run(["umount", "-l", folder], check=False)


main(scene)
