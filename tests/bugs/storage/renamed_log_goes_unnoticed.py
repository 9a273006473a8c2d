# case: B531 mended
"""A log file that is renamed, as logrotate does to `*.log`, goes unnoticed, and a restart loses acknowledged writes.

A node writes a deleted segment again at once, but it looks only at the open file's count of links. So it misses a
segment that has lost its name and has another: one that was renamed, or deleted after `cp -al`. Here a job on every
machine renames `*.log` to `*.log.1`. `verify` passes, and further writes are acknowledged, into files that no start
will find. After a restart of the cluster, it does not come back.

Promises: a write is acknowledged only once it is durable (contract.md). "A deleted segment of the log that a start
would need is written again at once" (integrity.md).

`control` deletes the files instead. `linked` deletes them after making hard links elsewhere.
"""

import glob
import os
import sys
import time

from storage_rig import Cluster, run, value


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program)
    cluster.start_all()
    cluster.fill(range(1000))
    for number, path in enumerate(glob.glob(f"{cluster.root}/n?/log/*.log")):
        if not is_control:
            os.link(path, f"{cluster.root}/link{number}" if "linked" in sys.argv[2:] else f"{path}.1")
        os.unlink(path)
    time.sleep(2)
    verified, _ = cluster.command("verify", 0)
    cluster.fill(range(1000, 2000))
    for i in range(3):
        cluster.kill(i)
    for i in range(3):
        cluster.start(i)
    if not cluster.wait_until_all_serve(20):
        return True, f"verify exited with {verified}, and after a restart:\n{cluster.command('status', 0)[1]}"
    found = cluster.connect(0)("MGET", *(f"key:{n}" for n in range(2000)))
    lost = sum(it != value(n) for n, it in enumerate(found))
    return lost > 0, f"verify exited with {verified}, and a restart lost {lost} writes"


if __name__ == "__main__":
    run(scene)
