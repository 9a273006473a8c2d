# case: B532 mended
"""On a full disk a deleted log is not written again, `verify` passes, and a clean restart then needs `accept-loss`.

Another program has filled the disks. To make room, the operator deletes every `*.log`. That frees nothing, since the
nodes have theirs open. They have no room for the copies, and do not use their reserves for them. The operator then
stops the nodes, makes room, and starts them. There is no primary.

Promise (formats.md): a deleted segment that a start would need is copied back, and "may draw on the reserve".

The logs must be back before any write, since a checkpoint that one brings on can hide the bug.
`control` leaves 100 MiB free. It needs root, to mount small file systems in a namespace of its own.
"""

import contextlib
import glob
import os
import time

from small_disks import SmallDisks
from storage_rig import Cluster, need, run, wait_for


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, count=2)
    disks = SmallDisks(cluster)
    cluster.start_all()
    cluster.fill(range(10000))
    # It waits for a checkpoint on every node. One still under way would draw on the reserve as the disk fills.
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    disks.resize(200)
    if not is_control:
        disks.leave_free(0)
    need(all(os.path.getsize(f"{it}/reserve") >= 16 << 20 for it in cluster.folders), "a reserve is gone")
    for path in glob.glob(f"{cluster.root}/n?/data/log/*.log"):
        with contextlib.suppress(FileNotFoundError):
            os.unlink(path)
    time.sleep(3)
    if not wait_for(lambda: all(glob.glob(f"{it}/log/*.log") for it in cluster.folders), 15):
        return True, "a log has not been written again"
    if not wait_for(lambda: any(cluster.ask(i, "DEL", "key:1") in (0, 1) for i in range(2)), 30):
        return True, "no node takes a deletion"
    time.sleep(2)
    for process in cluster.processes.values():
        process.terminate()
    for process in cluster.processes.values():
        process.wait()
    disks.resize(1200)
    for i in range(2):
        cluster.start(i)
    is_back = wait_for(lambda: all(cluster.ask(i, "EXISTS", "key:1", "key:9999") == 1 for i in range(2)), 15)
    status = cluster.command("status", 0)[1].splitlines()[-1]
    return not is_back, f"after a restart: {status}"


if __name__ == "__main__":
    run(scene)
