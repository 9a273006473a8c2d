# case: B472 mended
"""Nodes whose `store` folder has been deleted exit, which destroys the only copies of the data.

integrity.md: "If a file has rotted or been deleted while the node still has it in memory, the node rewrites it from
there."

A clean-up job on every machine deletes each node's folder `store`. Every node still has its pool open, so
nothing is lost yet. The operator at once makes an archive. With `control` nothing is deleted.
"""

import contextlib
import glob
import os
import shutil
import time

from storage_rig import Cluster, need, run, value, wait_for

KEYS = 2000


def remove(folder: str) -> bool:
    """It fails if the node renames a file meanwhile, or puts one back."""
    with contextlib.suppress(OSError):
        shutil.rmtree(folder)
        return True
    return False


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(binary)
    cluster.start_all()
    first_segments = [min(glob.glob(f"{folder}/log/*.log")) for folder in cluster.folders]
    cluster.fill(range(KEYS))
    for _ in range(10):
        cluster.fill(range(KEYS, KEYS + 1000), size=10_000)
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    need(wait_for(lambda: not any(map(os.path.exists, first_segments)), 20), "the log was not trimmed")
    time.sleep(3)
    if not is_control:
        for folder in cluster.folders:
            need(wait_for(lambda folder=folder: remove(f"{folder}/store"), 20), "a folder could not be deleted")
    code, text = cluster.command("backup", 1, f"{cluster.root}/archive")
    print(text)

    def has_all_keys() -> bool:
        keys = [f"key:{n}" for n in range(KEYS)]
        return any(cluster.ask(i, "MGET", *keys) == list(map(value, range(KEYS))) for i in range(3))

    if wait_for(has_all_keys, 15) or code == 0:
        return False, f"the archive exited with {code}, and the data is still there"
    print(cluster.command("status", 0)[1])
    kept = [path for folder in cluster.folders for path in glob.glob(f"{folder}/kept/*/*")]
    return True, f"the archive failed, no node has the data, and kept/ has {sum(map(os.path.getsize, kept))} bytes"


run(scene)
