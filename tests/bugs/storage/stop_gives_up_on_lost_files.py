# case: B669 mended -- slow
# case: B669 mended -- alone
# case: B669 mended -- pool
# case: B669 mended -- full
# case: B663 mended -- copying
"""A clean stop gives up on what only the process still has, and exits with 0. Acknowledged writes are lost.

Promise (formats.md): a node makes lost files good, and looks once more before it stops.
The logs of both nodes are truncated, and the nodes get SIGTERM. The argument says what is in the way:

- `slow`: the checkpoint takes 8 s, and a stop waited 3 s for it.
- `alone`: only the backup is harmed and stopped, after a kill of the primary, so nobody marks a checkpoint.
- `pool`: the pools are deleted instead. Their copies take 25 s, and a stop waited 20 s for anything.
- `full`: the disks are too full for the checkpoint, so the exit code must not be 0.
- `copying`: the logs are truncated while deleted pools are being copied. The restart after the copy lost them (B663).

With `control` nothing is harmed.
"""

import glob
import os
import sys
import time

from storage_rig import Cluster, SlowDisk, need, run, wait_for

KEYS = 1000


def harm(mode: str, folders: list[str]) -> None:
    pools = [f"{folder}/store/pool" for folder in folders]
    if mode in ("pool", "copying"):
        for pool in pools:
            os.unlink(pool)
    else:
        need(max(os.stat(pool).st_blocks for pool in pools) < 10_000, "a checkpoint came too soon")
    if mode == "copying":
        need(wait_for(lambda: all(os.path.exists(f"{pool}.new") for pool in pools), 30), "no copy began")
    if mode != "pool":
        for path in [it for folder in folders for it in glob.glob(f"{folder}/log/*.log")]:
            os.truncate(path, 0)
    if mode == "copying":
        need(wait_for(lambda: all(map(os.path.exists, pools)), 60), "a copy did not end")
        time.sleep(2)


def stop(cluster: Cluster, nodes: list[int]) -> list[int]:
    for i in nodes:
        cluster.processes[i].terminate()
    return [cluster.processes[i].wait(200) for i in nodes]


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, mode, nodes = Cluster(program, count=2, options=("--memory", "1GiB")), sys.argv[2], [0, 1]
    disk = SlowDisk(cluster, ms_a_mb={"slow": 800, "pool": 2500, "copying": 300}.get(mode, 0), is_full=mode == "full")
    with disk.preloaded():
        cluster.start_all()
    # No checkpoint of the election is still to come.
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    cluster.fill(range(KEYS - 10), 10_000)
    if mode in ("pool", "copying"):
        need(cluster.command("verify", 0)[0] == 0, "verify failed")
    cluster.fill(range(KEYS - 10, KEYS))
    need(wait_for(lambda: all(cluster.ask(i, "DBSIZE") == KEYS for i in nodes), 30), "the backup is behind")
    if mode == "alone":
        cluster.kill(nodes.pop(cluster.primary()))
    disk.begin()
    if not is_control:
        harm(mode, [cluster.folders[i] for i in nodes])
    codes = stop(cluster, nodes)
    disk.end()
    if mode == "full" and not is_control:
        return 0 in codes, f"exit codes {codes}: {cluster.log(0)[-1]}"

    said = [len(cluster.log(i)) for i in range(2)]
    for i in range(2):
        cluster.start(i)
    has_all = wait_for(lambda: all(cluster.ask(i, "DBSIZE") == KEYS for i in range(2)), 30)
    errors = [line for i in nodes for line in cluster.log(i)[said[i] :] if "ERROR" in line]
    return not has_all or any(codes) or bool(errors), f"exit codes {codes}; all keys are back: {has_all}; {errors[:2]}"


if __name__ == "__main__":
    run(scene)
