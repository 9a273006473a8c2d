# case: B363 mended
# nodes may exit: one is removed from the cluster
"""Under load, the last member of a second zone cannot be removed if it confirms writes sooner than the backup that
stays.

a1 (the primary) and a2 are in zone a, and b1 is in zone b. Each sync on a2 takes 30 ms, but a2
keeps up and serves reads. While clients write, `abreast member remove b1` fails after 10 s, each time that it is tried.

deploying.md: an operator can take the cluster back to one zone "by removing the other zones' members".
upgrading.md: a removal is refused only "unless another backup is healthy and has an intact store".

With `control`, a2 is in a zone of its own, with the same disk and load. It needs gcc.
"""

import os
import threading
import time

from shim import built
from zones_rig import Cluster, Conn, NoScene, main

SLOW_SYNC = """
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) { struck(), usleep(30000); return syscall(SYS_fdatasync, fd); }
"""
TRIES = 3


def keep_writing(client: Conn) -> None:
    try:
        while True:
            client("INCR", "counter")
    except OSError:
        pass


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, {"a1": "a", "a2": "c" if control else "a", "b1": "b"})
    cluster.settle()
    shim = built(SLOW_SYNC)
    cluster.kill("a2")
    os.environ["LD_PRELOAD"] = shim
    cluster.start("a2")
    del os.environ["LD_PRELOAD"]
    if cluster.settle() != "a1":
        raise NoScene("a1 is not the primary")
    for _ in range(4):
        threading.Thread(target=keep_writing, args=[cluster.conn("a1")], daemon=True).start()
    time.sleep(2)
    print(cluster.status("a1"))
    failures = 0
    for _ in range(TRIES):
        code, said = cluster.cli("member remove", "a1", "b1")
        if code == 0:
            break
        failures, error = failures + 1, said
    if failures:
        return True, f"the removal failed {failures} times, though a2 is healthy: {error}"
    return False, "b1 was removed at the first try"


main(scene)
