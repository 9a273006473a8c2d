# case: B441 mended
"""A follower that continues a plain archive waits for ever on a stale node, and never asks the healthy ones.

archives.md: "If its node fails or falls behind, it turns to another", and "It can also continue a plain archive".

A backup stops getting the log. A plain archive is made from the primary, and then followed, naming that backup.
With `control` the backup is healthy.
"""

import signal
import time

import archives_rig as rig


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster, archive = rig.Cluster(program, 7000, has_links=True).create(), f"{rig.ROOT}/archive"
    primary = cluster.primary()
    backup, client = (primary + 1) % 3, cluster.connect(primary)
    if not is_control:
        cluster.links[backup].delay = 1000
        cluster.processes[backup].send_signal(signal.SIGSTOP)
    for n in range(100):
        client("SET", f"key:{n}", n)
    code, text = rig.run(program, "backup", cluster.address(primary), archive)
    if code:
        raise rig.SceneFailed(text)
    cluster.processes[backup].send_signal(signal.SIGCONT)
    follower = rig.Follower(program, cluster.address(backup), archive)
    time.sleep(15)
    print(follower.output())
    if "Following the log" in follower.output():
        return False, "the follower follows"
    return True, "after 15 s the follower has asked no other node, and has saved nothing"


rig.main(scene)
