# case: B396 mended
"""A follower that is run again while the whole cluster is down exits after 20 s, so nothing later is archived.

archives.md: "If the whole cluster is down, it says so and waits", and "If you run it again, it resumes, however it
ended, and even if the node that you name is down". The table of cases in which it exits does not have this one.

As after a power cut, the nodes and the follower are killed, and the follower's machine is back 25 s before the nodes.
With `control` it is back 5 s before them.
"""

import time

import archives_rig as rig


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster, archive = rig.Cluster(program, 7000).create(), f"{rig.ROOT}/archive"
    follower = rig.Follower(program, cluster.address(2), archive).wait_until_following()
    follower.process.kill()
    follower.process.wait()
    for i in cluster.nodes:
        cluster.kill(i)

    follower = rig.Follower(program, cluster.address(2), archive)
    time.sleep(5 if is_control else 25)
    cluster.start_all()
    if (code := follower.process.poll()) is not None:
        print(follower.output())
        return True, f"the follower exited with {code} before the cluster was back"
    follower.wait_until_following()
    return False, "the follower waited for the cluster, and resumed"


rig.main(scene)
