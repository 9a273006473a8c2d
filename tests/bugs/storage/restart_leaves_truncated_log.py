# case: B650 mended
"""A node restarts for its deleted pool without waiting for the checkpoint past a truncated segment.

A job that frees space empties every `.log` file and deletes the large `pool`, on both nodes. Either alone is made
good. Together, the restart in place comes first, and drops the writes that only memory still had.

With `control` the pool is deleted 3 s later.
"""

import glob
import os
import time

from archives_rig import Cluster, SceneFailed, main, run, wait_for

KEYS = 300_000


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000, nodes=2, memory="1GiB").create()
    connection = cluster.connect(cluster.primary())
    script = "for n = ARGV[1], ARGV[1] + 9999 do redis.call('SET', 'key:' .. n, redis.sha1hex(n)) end return 1"
    for at in range(0, KEYS, 10_000):
        wait_for("writes", lambda at=at: connection("EVAL", script, 0, at) == 1)
    wait_for("replay", lambda: cluster.connect(1)("DBSIZE") == KEYS)
    for path in glob.glob(f"{cluster.dir}/n?/log/*.log"):
        os.truncate(path, 0)
    time.sleep(3 if is_control else 0)
    for path in glob.glob(f"{cluster.dir}/n?/store/pool"):
        os.remove(path)
    time.sleep(4)
    try:
        found = cluster.wait_until_serving(10).connect(0)("DBSIZE")
    except SceneFailed:
        found = run(program, "status", cluster.address(0))[1]
    return found != KEYS, f"of {KEYS} keys: {found}"


main(scene)
