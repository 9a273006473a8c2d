# case: B663 mended
"""A guard for B663's fix, by which a store goes on in the copy of a deleted pool.

No write of a checkpoint or a merge may miss the copy. Every node's pool is deleted eight times while a client writes,
and the nodes are then killed. Each must have all the data on its own disk, and none may have restarted.
"""

import contextlib
import glob
import os
import time
from concurrent.futures import ThreadPoolExecutor

from storage_rig import Cluster, need, run, value, wait_for

KEYS, SIZE, DELETIONS = 4000, 5000, 8


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, count=2)
    cluster.start_all()
    pools = [f"{folder}/store/pool" for folder in cluster.folders]

    def delete_pools() -> None:
        for _ in range(0 if is_control else DELETIONS):
            time.sleep(0.7)
            for pool in pools:
                os.unlink(pool)
            need(wait_for(lambda: all(map(os.path.exists, pools)), 60), "a pool did not come back")

    def has_old_pool(i: int) -> bool:
        with contextlib.suppress(FileNotFoundError):
            return any(
                "pool (deleted)" in os.readlink(it) for it in glob.glob(f"/proc/{cluster.processes[i].pid}/fd/*")
            )
        return True

    size = SIZE
    cluster.fill(range(KEYS), size)
    with ThreadPoolExecutor() as threads:
        deleting = threads.submit(delete_pools)
        while not deleting.done():
            size += 1
            for at in range(0, KEYS, 200):
                words = [word for n in range(at, at + 200) for word in (f"key:{n}", value(n, size))]
                write(cluster, words)
        deleting.result()
    if not wait_for(lambda: not any(map(has_old_pool, range(2))), 60):
        return True, "a deleted pool still takes its room"
    if restarts := [line for i in range(2) for line in cluster.log(i) if "must stop" in line]:
        return True, restarts[0]
    for i in range(2):
        cluster.kill(i)
    cluster.start_all()
    code, text = cluster.command("verify", 0)
    keys, values = [f"key:{n}" for n in range(0, KEYS, 20)], [value(n, size) for n in range(0, KEYS, 20)]
    is_right = wait_for(lambda: all(cluster.ask(i, "MGET", *keys) == values for i in range(2)), 15)
    aside = glob.glob(f"{cluster.root}/n?/kept/*")
    return code != 0 or not is_right or bool(aside), f"after {size - SIZE} passes, set aside: {aside}; {text}"


def write(cluster: Cluster, words: list[str | bytes]) -> None:
    need(wait_for(lambda: any(cluster.ask(i, "MSET", *words) == "OK" for i in range(2)), 60), "writes were refused")
    time.sleep(0.02)


if __name__ == "__main__":
    run(scene)
