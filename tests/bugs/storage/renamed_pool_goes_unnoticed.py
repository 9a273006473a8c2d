# case: B587 mended
"""A `pool` that is deleted while a hard link to it exists, or renamed, goes unnoticed, and a restart finds no data.

The log's segments are now checked by name, but the pool still only by its count of links, until the next checkpoint.
Here every node's pool is deleted after `cp -al`, on a quiet cluster. Writes go on, no node logs anything, and after a
clean restart every store is set aside.

Promise: "A deleted `pool` is written again" (integrity.md). `control` makes no links.
"""

import glob
import os
import time

from storage_rig import Cluster, need, run, wait_for


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program)
    cluster.start_all()
    cluster.fill(range(800), 100_000)
    cluster.command("verify", 0)
    need(wait_for(lambda: not glob.glob(f"{cluster.root}/n?/log/{1:020}.log"), 15), "the logs were not trimmed")
    time.sleep(5)
    for i, folder in enumerate(cluster.folders):
        if not is_control:
            os.link(f"{folder}/store/pool", f"{cluster.root}/link{i}")
        os.unlink(f"{folder}/store/pool")
    time.sleep(5)
    need(wait_for(lambda: cluster.primary() is not None, 15), "there is no primary")
    cluster.fill(range(800, 900))
    for process in cluster.processes.values():
        process.terminate()
    for i in range(3):
        cluster.processes[i].wait()
    for i in range(3):
        cluster.start(i)
    if not cluster.wait_until_all_serve(15):
        return True, f"after a clean restart:\n{cluster.command('status', 0)[1]}"
    return cluster.ask(0, "DBSIZE") != 900, f"{cluster.ask(0, 'DBSIZE')} keys of 900"


if __name__ == "__main__":
    run(scene)
