# case: B334 mended
# case: B334 mended -- down
"""A follower that is stopped says "Stopped" and exits with 0, without having fetched the rest of the log.

archives.md, Undoing a FLUSHALL: "Stop the follower, with Ctrl-C or `systemctl stop`. It fetches the rest of the
log", and "If its node fails or falls behind, it turns to another".

The follower's node, a backup, freezes. The primary and the other backup go on, and 1,000 writes are acknowledged. The
follower is then stopped, and the archive is restored to its end. With `control` no node freezes.
With `down` the follower is paused until every node has died, so it cannot have those writes, however slow the machine.
"""

import signal
import sys
import time

import archives_rig as rig

KEYS = 1000


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster, archive = rig.Cluster(program, 7000).create(), f"{rig.ROOT}/archive"
    client = cluster.connect(cluster.primary())
    follower = rig.Follower(program, cluster.address(2), archive).wait_until_following()
    time.sleep(1)
    if "down" in sys.argv:
        follower.process.send_signal(signal.SIGSTOP)
    if not is_control:
        cluster.processes[2].send_signal(signal.SIGSTOP)
    if client.pipe([("SET", f"key:{n}", n) for n in range(KEYS)]) != ["OK"] * KEYS:
        raise rig.SceneFailed("a write was refused")
    time.sleep(0.1)
    if "down" in sys.argv:
        for node in cluster.nodes:
            cluster.kill(node)
        follower.process.send_signal(signal.SIGCONT)
    code = follower.stop()
    print(follower.output())
    if code:
        return False, f"the follower exited with {code}"
    cluster.destroy()

    restored = rig.Cluster(program, 7100, nodes=2)
    print(restored.restore(archive)[1])
    keys = restored.connect(restored.start_all().primary())("DBSIZE")
    return keys != KEYS, f"the follower exited with 0, and its archive has {keys} of {KEYS} acknowledged writes"


rig.main(scene)
