# case: B336 mended
"""An archive covers a time for which it lacks an acknowledged write, so a restore to that time silently drops it.

archives.md: `--until TIME` restores "every write that was acknowledged before that time". "A point that the
archive does not cover is refused".

The followers' node, a backup, is paused for 0.7 s, and a write is acknowledged meanwhile. The followers are killed just
after it has answered them again. That is repeated until an archive's times reach past the write and its positions do
not. It is a race inside the node as it wakes. With `control` the node is not paused.
"""

import datetime
import re
import signal
import time

import archives_rig as rig

FOLLOWERS, SECONDS, CONTROL_SECONDS = 4, 150, 30


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = rig.Cluster(program, 7000).create()
    client, node = cluster.connect(cluster.primary()), cluster.processes[2]
    archives = [f"{rig.ROOT}/archive-{n}" for n in range(FOLLOWERS)]
    end, tries = time.time() + (CONTROL_SECONDS if is_control else SECONDS), 0
    while time.time() < end:
        tries += 1
        followers = [rig.Follower(program, cluster.address(2), archive) for archive in archives]
        for follower in followers:
            follower.wait_until_following()
        if not is_control:
            node.send_signal(signal.SIGSTOP)
        time.sleep(0.02)
        position, _ = client("AT", 0, 0, "SET", "last", tries)
        point = rig.cluster_time(client) + 0.3
        time.sleep(0.7)
        node.send_signal(signal.SIGCONT)
        time.sleep(0.1)
        for follower in followers:
            follower.process.kill()
            follower.process.wait()

        for archive in archives:
            text = rig.run(program, "check-backup", archive)[1]
            last, until = re.findall(r"positions \d+ to (\d+), and the times from \S+ to (\S+)Z", text)[0]
            if int(last) < position and datetime.datetime.fromisoformat(f"{until}+00:00").timestamp() > point:
                restored = rig.Cluster(program, 7100, nodes=2)
                print(text, restored.restore(archive, "--until", rig.rfc3339(point))[1], sep="\n")
                value = int(restored.connect(restored.start_all().primary())("GET", "last") or 0)
                return value != tries, f"restored to 0.3 s after `SET last {tries}` was acknowledged, last is {value}"
    return False, f"in {tries} tries no archive covered a time for which it lacked a write"


rig.main(scene)
