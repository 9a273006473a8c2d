# case: B440 mended
"""Nodes go on acknowledging writes into a log segment that has been deleted, and `verify` passes.

The promise: a write "is acknowledged only after its log record is durable on the primary and at least one backup".

A clean-up job that runs on every machine deletes `*.log`. That loses nothing, since the stores have every write.
`abreast verify` passes. Seconds later 500 more writes are acknowledged. Then the nodes are killed and started again.
With `control` nothing is deleted.
"""

import glob
import os
import time

from storage_rig import Cluster, need, run, value, wait_for

KEYS = 1000


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(binary)
    cluster.start_all()
    cluster.fill(range(KEYS // 2))
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    if not is_control:
        for path in glob.glob(f"{cluster.root}/n?/log/*.log"):
            os.unlink(path)
    verdict = cluster.command("verify", 0)[0]
    time.sleep(5)
    if not wait_for(lambda: cluster.primary() is not None, 15):
        return False, "the nodes noticed, and take no writes"
    cluster.fill(range(KEYS // 2, KEYS))
    for i in range(3):
        cluster.kill(i)
    for i in range(3):
        cluster.start(i)

    def has_all_keys() -> bool:
        keys = [f"key:{n}" for n in range(KEYS)]
        return any(cluster.ask(i, "MGET", *keys) == list(map(value, range(KEYS))) for i in range(3))

    if wait_for(has_all_keys, 15):
        return False, "every acknowledged write is there"
    print(cluster.command("status", 0)[1])
    return True, f"verify exited with {verdict}, and the {KEYS // 2} writes that were acknowledged after it are lost"


run(scene)
