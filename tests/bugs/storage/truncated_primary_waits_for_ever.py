# case: B707 mended
# case: B707 mended -- cut
"""A primary with a truncated segment takes no write for ever, though a healthy backup has the whole log.

Zones: a and b in one, c in the other. c loses its disk. While it is away, a's log is truncated. c starts again, empty.
It needs the hole, so it waits for a's checkpoint. That waits for its mark to be committed, which needs c.
Before B699's fix, a restarted, b led, and writes were taken after 2 s with nothing lost.

With `cut` there are no zones: c has been away, and the link between a and b fails.
With `control` nothing is truncated.
"""

import glob
import os
import sys

from zones_rig import Cluster, NoScene, main, wait_for

KEYS = 130  # More than memory keeps of the log, and less than a checkpoint's worth.


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    is_cut = "cut" in sys.argv[2:]
    zones = dict.fromkeys("abc") if is_cut else {"a": "one", "b": "one", "c": "two"}
    cluster = Cluster(program, zones, memory="256MiB")
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    if is_cut:
        cluster.kill("c")

    def write(key: int) -> None:
        wait_for(lambda: cluster.ask("a", "SET", key, os.urandom(100_000), timeout=5) == "OK", 20, "write")

    for key in range(KEYS):
        write(key)
    wait_for(lambda: cluster.ask("b", "EXISTS", KEYS - 1) == 1, 30, "replay")
    if is_cut:
        cluster.cut(["a"], ["b"])
    else:
        cluster.kill("c")
        cluster.wipe("c")
    if not is_control:
        for path in glob.glob(f"{cluster.dir}/a/log/*.log"):
            os.truncate(path, 0)
        wait_for(lambda: "cut short" in cluster.log("a", 50), 30, "notice")
    cluster.start("c")
    primary = wait_for(cluster.primary, 60)
    if not primary:
        return True, f"no write for 60 s\n{cluster.status('a')}"
    cluster.heal()
    has_all = wait_for(lambda: all(cluster.ask(it, "EXISTS", *range(KEYS), timeout=5) == KEYS for it in zones), 60)
    do_agree = has_all and wait_for(lambda: cluster.cli("verify", "a")[0] == 0, 30)
    return not do_agree, f"{primary} takes writes; all have the keys: {has_all}; all agree: {do_agree}"


main(scene)
