# case: B683 mended
# case: B683 mended -- truncated
"""A follower that has failed for a lost segment goes on when it is run again, and exits with 0.

A clean-up job deletes the archive's oldest segment. The follower notices and exits with 1 (B679). Its supervisor
starts it again. It now lists only the segments that are left, says that it covers everything, and exits with 0 when
it is stopped. No write after the copy can be restored.

Promise (archives.md): "It exits with 0 only if it has every write that was acknowledged before you stopped it."
`truncated` empties the segment instead. `control` harms nothing.
"""

import os
import sys
from pathlib import Path

import layout
from archives_rig import ROOT, Cluster, Follower, main, wait_for


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, archive = Cluster(program, 7000).create(), f"{ROOT}/archive"
    connection = cluster.connect(cluster.primary())

    def segments() -> list[str]:
        return layout.segments(archive)

    for turn in range(3):  # Each run begins a segment, as each 64 MiB does.
        follower = Follower(program, cluster.address(1), archive).wait_until_following()
        key = b"turn%d" % turn
        connection("SET", key, 1)
        wait_for("that write", lambda key=key: any(key in Path(it).read_bytes() for it in segments()))
        if turn < 2 or is_control:
            follower.stop()
    if not is_control:
        oldest = next(it for it in segments() if b"turn0" in Path(it).read_bytes())
        os.truncate(oldest, 0) if "truncated" in sys.argv else os.unlink(oldest)
    first = f"first run: {follower.process.wait(30)}, {follower.output().splitlines()[-1]}"
    again = Follower(program, cluster.address(1), archive)
    wait_for("the second run", lambda: again.process.poll() is not None or "Following the log" in again.output())
    for n in range(100):
        connection("SET", n, n)
    status = again.stop()
    code, restored = Cluster(program, 7200).restore(archive)
    return status == 0 and code != 0, f"{first}\nsecond run: {status}, {again.output()}\nrestore: {code}, {restored}"


if __name__ == "__main__":
    main(scene)
