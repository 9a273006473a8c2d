# case: B594 mended
"""Once two databases have been swapped, one flush aborts the watcher of a key that was absent throughout.

Each row below is run after `SWAPDB 0 1`, while a client watches the absent `job` of database 0. Its verdict is Redis's.

With `control` nothing is swapped beforehand.

usage: flush_aborts_watcher_of_absent_key.py ABREAST [control]
"""

from cluster import Cluster
from scenes import main

ELSEWHERE = "SELECT 1; SET job 1; SELECT 0"
# What comes before the WATCH, what comes after it, and whether the block then runs.
ROWS = [
    ("PING", "FLUSHALL", True),
    ("PING", "FLUSHDB", True),
    (ELSEWHERE, "FLUSHALL", True),
    ("PING", f"{ELSEWHERE}; FLUSHALL", True),
    (ELSEWHERE, "SWAPDB 0 1; FLUSHALL", False),
    (ELSEWHERE, "MULTI; SWAPDB 0 1; FLUSHALL; EXEC", False),
    (ELSEWHERE, "MULTI; SWAPDB 0 1; DEL job; EXEC", False),
    ("PING", "MULTI; FLUSHALL; SET job 1; EXEC; FLUSHALL", False),
]


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    writer, wrong = cluster.conn(primary), []

    def write(commands: str) -> int:
        position: int = writer.pipe([it.split() for it in f"{commands}; POSITION".split(";")])[-1]
        return position

    for node in primary, (primary + 1) % 3:
        watcher = cluster.conn(node)
        for before, after, runs in ROWS:
            position = write(f"FLUSHALL; SWAPDB 0 {int(not is_control)}; SET other 1; {before}")
            assert watcher.pipe([["AT", position, 10_000, "EXISTS", "job"], ["WATCH", "job"]])[1] == "OK"
            _, ran = watcher.pipe([["MULTI"], ["EXISTS", "job"], ["AT", write(after), 10_000, "EXEC"]])[-1]
            if (ran is not None) != runs:
                wrong.append((node == primary, before, after, ran))
    return wrong, f"these differ from Redis: {wrong}"


main(scene)
