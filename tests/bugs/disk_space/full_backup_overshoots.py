# case: B686 mended
"""A backup that is nearly out of room takes the log far past the point where it should stop.

c takes no log, and has missed 600 MB. Three times its disk is grown so that a little of that fits. Each time it should
stop again with about 250 MiB left (storage.md), which is its room for the difference that is to bring it back.
But it measures only ten times a second, and takes each small file that its log has trimmed for 64 MiB of room.
"""

import os
import shutil
import time

from operator_rig import own_mounts
from small_disk_rig import SmallDiskCluster
from zones_rig import NoScene, main, wait_for

LEAST_MIB = 225


def scene(binary: str, _control: bool) -> tuple[bool, str]:
    cluster = SmallDiskCluster(binary, {"a": None, "b": None, "c": None}, memory="256MiB")
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")

    def wait_until_out() -> None:
        wait_for(lambda: "c takes no log" in cluster.status("c"), 60, "full backup")

    def reserve_mib() -> int:
        return os.path.getsize(f"{cluster.dir}/c/reserve") >> 20

    def left_mib() -> int:
        return (shutil.disk_usage(f"{cluster.dir}/c").free >> 20) + reserve_mib()

    def durable() -> int:
        facts = wait_for(lambda: cluster.facts("c"), 30, "status")
        return int(next(member["durable"] for member in facts["members"] if member["name"] == "c"))

    def is_written(key: int) -> bool:
        return any(cluster.ask(name, "SET", key, os.urandom(500_000), timeout=10) == "OK" for name in "ab")

    cluster.leave_free(50)
    wait_until_out()
    for key in range(1200):
        wait_for(lambda key=key: is_written(key), 60, "write")  # type: ignore[misc]

    left = []
    for _ in range(3):
        before = durable()
        cluster.leave_free(350 - reserve_mib())
        wait_for(lambda before=before: durable() > before, 60, "more log")  # type: ignore[misc]
        # It goes by fits and starts, until its checkpoints free nothing more.
        while before != (before := durable()):
            time.sleep(1.5)
        left.append(left_mib())
        if left[-1] < LEAST_MIB:
            return True, f"c went on until it had {left} MiB left\n{cluster.status('c')}"
        wait_until_out()
    return False, f"c stopped with {left} MiB left"


own_mounts()
main(scene)
