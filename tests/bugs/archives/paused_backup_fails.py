# case: B397 mended
"""`abreast backup` fails with "Interrupted system call", and deletes its copy, if it is paused for a moment.

archives.md, Timeouts: "It waits for as long as there is progress. It fails if its node sends nothing for 30 s".

The command copies over a link that is slower than its `--rate`, so it is mostly waiting for the node. It is stopped and
continued 0.1 s later, as by Ctrl-Z and `bg`. With `control` it is left alone.
"""

import os
import signal
import time

import archives_rig as rig


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster, archive, log = rig.Cluster(program, 7000).create(), f"{rig.ROOT}/archive", f"{rig.ROOT}/backup.log"
    cluster.connect(cluster.primary()).pipe([("SET", n, os.urandom(10_000)) for n in range(1000)])
    rig.Link(7050, cluster.base + 2, rate=2 << 20)
    backup = rig.spawn([program, "backup", "127.0.0.1:7050", archive], log)
    rig.wait_for("the copy to begin", lambda: len(os.listdir(archive)) > 3)
    if not is_control:
        backup.send_signal(signal.SIGSTOP)
        time.sleep(0.1)
        backup.send_signal(signal.SIGCONT)
    code = backup.wait(60)
    with open(log) as output:
        return code != 0, f"the backup exited with {code}: {output.read().splitlines()[-1]}"


rig.main(scene)
