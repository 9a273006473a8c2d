# case: B533 mended
# case: B679 mended -- truncated
# case: B679 mended -- run
# case: B679 mended -- closed
"""A follower whose log file has been deleted goes on writing to it, and exits with 0 as if it had every write.

A job that cleans up `*.log` deletes the segment that a follower has open. (A node notices that, and writes the file
again.) The follower takes 100 more writes, says nothing, and when stopped says that it covers them, and exits with 0.
Nothing after the copy can be restored, and the follower cannot be resumed, though the nodes still have all the log.

Promise (archives.md): "It exits with 0 only if it has every write that was acknowledged before you stopped it."

B679 had three ways round that fix. `truncated` empties the segment, `run` deletes a file of the copy, and `closed`
deletes the segment of an earlier follower. `control` deletes nothing.
"""

import glob
import os
import sys
from pathlib import Path

from archives_rig import ROOT, Cluster, Follower, main, wait_for


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, archive = Cluster(program, 7000).create(), f"{ROOT}/archive"
    connection = cluster.connect(cluster.primary())
    connection("SET", "copied", 0)
    follower = Follower(program, cluster.address(1), archive).wait_until_following()
    connection("SET", "first", 1)
    segments = wait_for("a segment", lambda: glob.glob(f"{archive}/log/*.log"))
    wait_for("that write", lambda: b"first" in Path(max(segments)).read_bytes())
    if "closed" in sys.argv:
        follower.stop()
        follower = Follower(program, cluster.address(1), archive).wait_until_following()
        connection("SET", "second", 2)
        wait_for("another segment", lambda: max(glob.glob(f"{archive}/log/*.log")) > max(segments))
    if is_control:
        pass
    elif "truncated" in sys.argv:
        os.truncate(max(segments), 0)
    else:
        os.unlink(max(glob.glob(f"{archive}/*.run") if "run" in sys.argv else segments))
    for n in range(100):
        connection("SET", n, n)
    status = follower.stop()
    code, restored = Cluster(program, 7200).restore(archive)
    return status == 0 and code != 0, f"{follower.output().splitlines()[-1]} Status {status}.\nrestore: {restored}"


if __name__ == "__main__":
    main(scene)
