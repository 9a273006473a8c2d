# case: B695 mended
"""A node whose `store/` folder is deleted restarts itself, though that destroys what only the process still has.

The disks have no room to write the pools again. A clean-up job removes `store/` on every node, 30 times.
The operator then makes room, and restarts the nodes.

Promise (formats.md): with no room for a deleted pool, the node goes on in the open file.

With `control`, the job deletes the files in `store/`, and leaves the folder.
"""

import contextlib
import glob
import os
import shutil
import time

from small_disks import SmallDisks
from storage_rig import Cluster, need, run, value, wait_for

KEYS, SIZE = 4000, 10_000


def clean_up(folder: str, is_control: bool) -> None:
    if not is_control:
        return shutil.rmtree(f"{folder}/store", ignore_errors=True)
    for path in glob.glob(f"{folder}/store/*"):
        with contextlib.suppress(FileNotFoundError):
            os.remove(path)


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, nodes = Cluster(program, 2), range(2)
    disks = SmallDisks(cluster)
    cluster.start_all()
    cluster.fill(range(KEYS), SIZE)
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    disks.resize(300)
    disks.leave_free(10 << 20)
    for _ in range(30):
        for folder in cluster.folders:
            clean_up(folder, is_control)
        time.sleep(0.13)
    if stops := [line for i in nodes for line in cluster.log(i) if "must stop" in line]:
        return True, stops[0]
    need(any("there is no room to write it again" in str(cluster.log(i)) for i in nodes), "the pools had room")

    disks.resize(1200)
    for process in cluster.processes.values():
        process.terminate()
    codes = [process.wait(60) for process in cluster.processes.values()]
    for i in nodes:
        cluster.start(i)
    has_all = wait_for(lambda: all(cluster.ask(i, "DBSIZE") == KEYS for i in nodes), 30)
    has_all = has_all and cluster.ask(0, "GET", "key:0") == value(0, SIZE) and cluster.command("verify", 0)[0] == 0
    return not has_all or any(codes), f"exit codes {codes}; all keys are back: {has_all}"


if __name__ == "__main__":
    run(scene)
