# case: B439 mended
"""Nodes whose `pool` has been deleted restart themselves, which destroys the only copies of the data.

integrity.md: "If a file has rotted or been deleted while the node still has it in memory, the node rewrites it from
there."

A clean-up job on every machine deletes each node's largest file, `store/pool`. Every node still has it open, so
nothing is lost yet. The operator at once makes an archive. With `control` nothing is deleted.
"""

import glob
import os

from storage_rig import Cluster, need, run, value, wait_for

KEYS = 2000


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(binary)
    cluster.start_all()
    first_segments = [min(glob.glob(f"{folder}/log/*.log")) for folder in cluster.folders]
    cluster.fill(range(KEYS))
    for _ in range(10):
        cluster.fill(range(KEYS, KEYS + 1000), size=10_000)
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    need(wait_for(lambda: not any(map(os.path.exists, first_segments)), 20), "the log was not trimmed")
    if not is_control:
        for folder in cluster.folders:
            os.unlink(f"{folder}/store/pool")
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
