# case: B502 mended
"""A node that starts takes its only peer's clock, though both clocks of that peer jumped while it was alone.

All wall clocks have gone back a day, so the cluster of two waits for `reset-clock`. One node is killed, both clocks of
the other jump two hours ahead, and the first starts again. A key that had an hour to live is gone.

time.md: "No key expires more than 0.25 s early, even across failovers."

With `control`, no clock jumps.
"""

import time

from clocks_rig import Clocked, wait_until
from scenes import main

DAY = 86_400


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Clocked(binary, 23400, n=2)
    lone = cluster.ready()
    cluster.ask("SET", "session", "kept", "EX", 3600)
    for node in range(2):
        cluster.set_wall(node, -DAY)
    wait_until(lambda: all("reset-clock" in cluster.cli("status", node)[1] for node in range(2)))
    cluster.kill(1 - lone)
    if not control:
        cluster.set_both(lone, 7200 - DAY, 7200)
        wait_until(lambda: int(cluster.conn(lone)("TIME")[0]) > time.time() + 7000)
    cluster.start(1 - lone)
    cluster.ready()
    cluster.ask("SET", "later", 1, "EX", 3600)
    left = cluster.ask("TTL", "session")
    return not 3400 < left <= 3600, f"a key that was given an hour has a TTL of {left}"


main(scene)
