# case: B694 mended
"""With the reserve gone from a full disk, a deleted log is not written again, and a clean stop loses its writes.

To make room, the operator deletes each `reserve`, whose room another program takes, and then every `*.log`.
The copies need only the room that the deleted logs still take.

Promise (formats.md): a deleted segment that a start would need is copied back.

With `control` the reserves stay.
"""

import contextlib
import glob
import os

from small_disks import SmallDisks
from storage_rig import Cluster, need, run, value, wait_for

KEYS = 10_000


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, nodes = Cluster(program, count=2, options=("--memory", "1GiB")), range(2)
    disks = SmallDisks(cluster)
    cluster.start_all()
    cluster.fill(range(KEYS - 10))
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    cluster.fill(range(KEYS - 10, KEYS))
    need(wait_for(lambda: all(cluster.ask(i, "DBSIZE") == KEYS for i in nodes), 30), "the backup is behind")
    disks.resize(200)
    for folder in [] if is_control else cluster.folders:
        os.unlink(f"{folder}/reserve")
    disks.leave_free(2 << 20)
    for path in glob.glob(f"{cluster.root}/n?/data/log/*.log"):
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
    for process in cluster.processes.values():
        process.terminate()
    codes = [process.wait(60) for process in cluster.processes.values()]

    disks.resize(1200)
    for i in nodes:
        cluster.start(i)
    has_all = wait_for(lambda: all(cluster.ask(i, "DBSIZE") == KEYS for i in nodes), 30)
    has_all = has_all and cluster.ask(0, "GET", f"key:{KEYS - 1}") == value(KEYS - 1)
    return not has_all or any(codes), f"exit codes {codes}; all keys are back: {has_all}"


if __name__ == "__main__":
    run(scene)
