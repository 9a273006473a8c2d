# case: B699 mended
"""A node restarts when a lagging backup asks for a truncated segment, and so drops writes that only its memory has.

A backup has been away. A job truncates the logs of the others, whose checkpoints past the holes take 6 s.
The backup comes back meanwhile.

Promise (formats.md): a node whose segment is truncated goes on in a new one, and has the primary mark a checkpoint.

With `control`, nothing is truncated.
"""

import glob
import os

from storage_rig import Cluster, SlowDisk, need, run, wait_for

KEYS = 2000


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, options=("--memory", "256MiB"))
    disk = SlowDisk(cluster, ms_a_mb=300)
    with disk.preloaded():
        cluster.start_all()
    need(cluster.command("verify", 0)[0] == 0, "verify failed")
    away = (cluster.primary() + 2) % 3
    others = [i for i in range(3) if i != away]
    cluster.kill(away)
    need(wait_for(lambda: cluster.primary() is not None, 30), "there is no primary")
    cluster.fill(range(KEYS), 10_000)
    need(wait_for(lambda: all(cluster.ask(i, "DBSIZE") == KEYS for i in others), 30), "the backup is behind")
    disk.begin()
    for i in [] if is_control else others:
        for path in glob.glob(f"{cluster.folders[i]}/log/*.log"):
            os.truncate(path, 0)
    cluster.start(away)

    def stops() -> list[str]:
        return [line for i in range(3) for line in cluster.log(i) if "must stop" in line]

    has_all = wait_for(lambda: stops() or all(cluster.ask(i, "DBSIZE") == KEYS for i in range(3)), 90)
    return not has_all or bool(stops()), f"{[cluster.ask(i, 'DBSIZE') for i in range(3)]} keys; {stops()[:1]}"


if __name__ == "__main__":
    run(scene)
