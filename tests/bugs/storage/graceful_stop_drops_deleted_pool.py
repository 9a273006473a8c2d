# case: B471 mended
"""A graceful stop throws away a deleted `pool` that the node still has open, and exits with 0.

integrity.md: "If a file has rotted or been deleted while the node still has it in memory, the node rewrites it from
there."

A clean-up job on every machine deletes each node's largest file, `store/pool`. The cluster is quiet, so no checkpoint
comes, and no node notices. 20 s later (QUIET) the nodes are stopped with SIGTERM, and started again. None has any data.
With `control` a `verify`, which makes a checkpoint, comes before the stop.
"""

import glob
import os
import signal
import time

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
    time.sleep(3)
    for folder in cluster.folders:
        os.unlink(f"{folder}/store/pool")
    if is_control:
        cluster.command("verify", 0)
    began, pools = time.monotonic(), [f"{folder}/store/pool" for folder in cluster.folders]
    are_back = wait_for(lambda: all(map(os.path.exists, pools)), int(os.environ.get("QUIET", 20)))
    print(f"after {time.monotonic() - began:.0f} s the pools are back: {bool(are_back)}")
    cluster.wait_until_all_serve(15)
    print(cluster.command("status", 0)[1])
    for i in range(3):
        cluster.processes[i].send_signal(signal.SIGTERM)
    print("exit codes:", [cluster.processes[i].wait(30) for i in range(3)])
    for i in range(3):
        cluster.start(i)

    def has_all_keys() -> bool:
        keys = [f"key:{n}" for n in range(KEYS)]
        return any(cluster.ask(i, "MGET", *keys) == list(map(value, range(KEYS))) for i in range(3))

    if wait_for(has_all_keys, 10):
        return False, "the data is still there"
    print(cluster.command("status", 0)[1])
    return True, "no node has the data"


run(scene)
