# case: B536 mended
"""An archive with a damaged log cannot be restored to the time that `check-backup` names, and hides its flushes.

The last block of an archive's log is damaged, well after a FLUSHALL. `check-backup` says "It can be restored up to
position P, of TIME", and `restore --until TIME` fails with that same sentence. Nor does `check-backup` list the
flush that it has read, so step 3 of "Undoing a FLUSHALL" gives no position, and P restores a flushed store.

Promise (archives.md): "If the log has a gap or damage, check-backup fails and names the last good position.
A restore can still reach any point up to there."

`control` leaves the log whole.
"""

import os
import re
import time

import layout
from archives_rig import ROOT, Cluster, Follower, main, run


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, archive = Cluster(program, 7000).create(), f"{ROOT}/archive"
    connection = cluster.connect(cluster.primary())
    follower = Follower(program, cluster.address(1), archive).wait_until_following()
    for command in ["SET", "a", "1"], ["FLUSHALL"], ["SET", "b", "1"], ["SET", "c", "1"]:
        connection(*command)
        time.sleep(1.5)
    follower.stop()
    if not is_control:
        with open(max(layout.segments(archive)), "r+b") as segment:
            segment.seek(-4096 + 20, os.SEEK_END)
            segment.write(b"rot!")
    _, checked = run(program, "check-backup", archive)
    named = re.findall(r"\d{4}-[-\dT:.]+Z", checked)[-1]
    code, restored = Cluster(program, 7200).restore(archive, "--until", named)
    return code != 0 or "flushes" not in checked, f"{checked}\nrestore --until {named}: {code}: {restored}"


if __name__ == "__main__":
    main(scene)
