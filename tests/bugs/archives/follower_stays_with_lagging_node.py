# case: B333 mended
"""A distant follower stays with a backup that falls ever further behind, and says nothing.

archives.md: "If its node fails or falls behind, it turns to another". contract.md: the follower is "at most a few
seconds behind".

The follower is at another site: its round trip to its node, a backup, is 100 ms. That backup's link to the primary then
carries only half of the log's rate. The primary and the other backup are healthy, and the follower can reach both.
After 30 s the cluster's site is lost, and the archive is restored. With `control` the round trip is not lengthened.
"""

import os
import time
from typing import Any

import archives_rig as rig

SECONDS, WRITES_A_SECOND, WRITE_BYTES = 30, 100, 20_000
A_FEW_SECONDS = 6


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster, archive = rig.Cluster(program, 7000, has_links=True).create(), f"{rig.ROOT}/archive"
    client = cluster.connect(cluster.primary())
    rig.Link(7050, cluster.base + 2, delay=0 if is_control else 0.05)
    follower = rig.Follower(program, "127.0.0.1:7050", archive).wait_until_following()

    cluster.links[2].rate = WRITES_A_SECOND * WRITE_BYTES / 2
    began, acknowledged = time.time(), list[Any]()
    while time.time() < began + SECONDS:
        number = len(acknowledged)
        if (reply := client("MSET", "last", number, f"photo:{number % 100}", os.urandom(WRITE_BYTES))) != "OK":
            raise rig.SceneFailed(f"a write got {reply}")
        acknowledged.append(time.time())
        time.sleep(max(0, began + number / WRITES_A_SECOND - time.time()))
    print("its node answers a read with:", cluster.connect(2)("GET", "last"))
    print("the follower has said:", follower.output(), sep="\n")
    cluster.destroy()
    follower.stop()

    restored = rig.Cluster(program, 7100, nodes=2)
    restored.restore(archive)
    last = int(restored.connect(restored.start_all().primary())("GET", "last"))
    behind = acknowledged[-1] - acknowledged[last]
    return behind > A_FEW_SECONDS, (
        f"the archive was {behind:.1f} s behind: it has {last + 1} of {len(acknowledged)} acknowledged writes"
    )


rig.main(scene)
