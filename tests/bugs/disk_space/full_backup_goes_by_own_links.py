# case: B678 mended
# case: B678 mended -- primary
"""A full backup judges by its own links whether two other members can save writes.

c's disk is nearly full. It cannot reach the other backup, b, though the primary can. So it goes on taking every write,
until its reserve is gone too. storage.md: it takes no more of the log "while two other members have space".

With `primary` it is the primary that cannot reach b. Then c must take the log, or no deletion is saved.
With `control` no link is cut.
"""

import sys
import time

from operator_rig import own_mounts
from small_disk_rig import SmallDiskCluster
from zones_rig import NoScene, main, wait_for


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cluster = SmallDiskCluster(binary, {"a": "a", "b": "b", "c": "c"})
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    cluster.leave_free(50)
    wait_for(lambda: "c takes no log" in cluster.status("a"), 30, "full backup")

    def is_taken(*words: object) -> bool:
        return any(cluster.ask(name, *words, timeout=2) in ("OK", 0, 1) for name in "ab")

    def write(keys: range) -> None:
        for key in keys:
            wait_for(lambda key=key: is_taken("SET", key, 1), 30, "write")  # type: ignore[misc]
            time.sleep(0.1)

    write(range(10))
    other = "a" if "primary" in sys.argv[2:] else "c"
    if not control:
        cluster.cut([other], ["b"])
        wait_for(lambda: "b is down or cut off" in cluster.status(other), 30, "cut")
    if other == "a":
        deleted = wait_for(lambda: all(is_taken("DEL", key) for key in range(10)), 30)
        return not deleted, f"deletions were taken: {deleted}\n{cluster.status('a')}"
    write(range(10, 30))
    leaves_log = wait_for(lambda: "c takes no log" in cluster.status("a"), 10)
    return not leaves_log, cluster.status("a")


own_mounts()
main(scene)
