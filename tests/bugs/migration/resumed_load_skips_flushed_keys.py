# case: B317 mended
"""A cluster has keys of its own in database 0. An import of a file into database 3 is interrupted with Ctrl-C.
The operator clears the half-written database with FLUSHDB (--flush cannot be given with --database), and runs
the same import again.
Promise (migrating.md): "It exits with 0 only if all of that was copied."
usage: resumed_load_skips_flushed_keys.py ABREAST [control]   (exit 1: the bug shows; the control has no FLUSHDB)"""

import signal
from typing import Any

from moving_rig import IS_CONTROL, Import, Redis, new_cluster, no_scene, verdict, wait_for

KEYS = 600_000


def fill(server: Any, prefix: str) -> None:
    for first in range(0, KEYS, 2000):
        server("MSET", *(word for i in range(first, first + 2000) for word in (f"{prefix}:{i}", i)))


cluster, primary = new_cluster()
fill(primary, "own")
redis = Redis()
fill(redis, "new")
redis("SAVE")

primary("SELECT", 3)
first = Import(redis.file, "--database", "0:3")
wait_for(lambda: primary("DBSIZE") > 20_000)
first.process.send_signal(signal.SIGINT)
if first.wait() == 0:
    no_scene("the first import ended before it was interrupted")
first.show()
wait_for(lambda: False, 1)  # Its last blocks are still being applied.
if not IS_CONTROL:
    primary("FLUSHDB")

second = Import(redis.file, "--database", "0:3")
code = second.wait()
second.show()
keys = primary("DBSIZE")
verdict(code == 0 and keys != KEYS, f"exit {code}, with {keys} of {KEYS} keys")
