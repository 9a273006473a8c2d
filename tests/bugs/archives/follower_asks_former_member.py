# case: B622 mended
# nodes may exit: one is removed from the cluster
"""A follower exits in an outage of 20 s, because another cluster now has the address of a member that was removed.

It should wait for as long as it takes. `control` leaves that address unused.
"""

import time

from archives_rig import ROOT, Cluster, Follower, SceneFailed, main, run


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000).create()
    follower = Follower(program, cluster.address(1), f"{ROOT}/archive").wait_until_following()
    if run(program, "member", "remove", cluster.address(0), "n2")[0]:
        raise SceneFailed("n2 was not removed")
    cluster.kill(2)
    if not is_control:
        Cluster(program, 7002, nodes=2).create()
    time.sleep(2)
    for i in 0, 1:
        cluster.kill(i)
    time.sleep(23)
    return follower.process.poll() is not None, follower.output()


if __name__ == "__main__":
    main(scene)
