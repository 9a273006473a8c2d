# case: B368 mended
"""A truncated old log segment makes the primary's process exit.

A backup is down while 100 MB are written. The primary's first segment, which its store has long had,
is cut to half its length. The backup starts, and asks for that part of the log.

The promise (formats.md): damage "in the log before the checkpoint costs only the log up to there, and
a member that needed that part is rebuilt", and (contract.md) "No node exits or panics".
The control overwrites the same half with zeros.
"""

import glob
import os

from storage_rig import Cluster, need, run, wait_for


def scene(binary: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(binary)
    cluster.start_all()
    primary = cluster.primary()
    backup = (primary + 1) % 3
    cluster.kill(backup)
    cluster.fill(range(10_000), size=10_000)
    cluster.command("verify", primary)  # It takes a checkpoint.
    segments = sorted(glob.glob(f"{cluster.folders[primary]}/log/*.log"))
    need(len(segments) > 1 and cluster.primary() == primary, "the primary has no old segment")
    with open(max(segments[:-1], key=os.path.getsize), "r+b") as segment:
        size = segment.seek(0, os.SEEK_END)
        segment.truncate(size // 2)
        if is_control:
            segment.truncate(size)
    cluster.start(backup)
    wait_for(lambda: cluster.has_exited(primary) or cluster.serves(backup), 60)
    if cluster.has_exited(primary):
        return True, f"the primary exited: {cluster.log(primary)[-1]}"
    need(cluster.wait_until_all_serve(30), "a node does not serve")
    return False, "no node exited, and the backup caught up"


run(scene)
