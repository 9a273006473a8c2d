# case: B663 mended
"""A segment that is truncated while a deleted pool is being copied back loses the writes since the last checkpoint.

A job that frees space deletes `store/pool`, and a moment later empties the `.log` files, on both nodes. A node looks
for a hole in its log only before it copies the pool. It then restarts in place, and drops what only memory still had.
This is B650 in the other order. The logs are emptied as soon as both nodes say that they are copying.

With `control` the logs are emptied first.
"""

import glob
import os
import time
from pathlib import Path

from archives_rig import Cluster, SceneFailed, main, run, wait_for
from storage_rig import need

WRITES = 100


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000, nodes=2).create()
    connection = cluster.connect(cluster.primary())
    for at in range(0, 30_000, 100):
        commands = [("SET", n, os.urandom(10_000)) for n in range(at, at + 100)]
        wait_for("writes", lambda commands=commands: set(connection.pipe(commands)) == {"OK"})
    need(run(program, "verify", cluster.address(0))[0] == 0, "verify failed")
    time.sleep(3)  # Compaction settles.
    need([connection("INCR", "counter") for _ in range(WRITES)][-1] == WRITES, "a write was refused")

    def count_saying(words: str) -> int:
        return sum(words in Path(f"{cluster.dir}/n{i}.log").read_text() for i in cluster.nodes)

    def empty_logs() -> None:
        for path in glob.glob(f"{cluster.dir}/n?/log/*.log"):
            os.truncate(path, 0)

    if is_control:
        empty_logs()
    began = time.time()
    for path in glob.glob(f"{cluster.dir}/n?/store/pool"):
        os.remove(path)
    wait_for("both copies", lambda: count_saying("writing it again") == 2, 5)
    if not is_control:
        empty_logs()
        print(f"emptied after {time.time() - began:.2f} s, when {count_saying('must stop')} nodes had finished copying")
    time.sleep(3)
    try:
        found = cluster.wait_until_serving(5).connect(0)("GET", "counter")
    except SceneFailed:
        found = run(program, "status", cluster.address(0))[1]
    return found != b"%d" % WRITES, f"after {WRITES} acknowledged INCRs: {found}"


main(scene)
