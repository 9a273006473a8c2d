# case: B276 mended
"""B276: a primary that has to wait for a CPU takes its disk for slow, and hands over.

All three nodes keep their data in the same tmpfs, so no disk is slower than another. The primary shares one CPU
with some busy processes, while clients write. It logs "this disk is far slower than a backup's", and gives up its role.

failover.md, Handovers, and contract.md: a primary "hands over only if a backup's disk is ten times as quick".

With `control`, there are no busy processes. It needs two CPUs.
"""

import atexit
import contextlib
import os
import subprocess
import threading
import time

from zones_rig import Cluster, Conn, NoScene, main, wait_for

HOGS, VALUE_BYTES, PATIENCE = 16, 3_000_000, 40


def keep_writing(client: Conn, key: str) -> None:
    value = os.urandom(VALUE_BYTES)
    try:
        while client("SET", key, value) == "OK":
            time.sleep(0.05)
    except OSError:
        pass


def scene(binary: str, control: bool) -> tuple[object, str]:
    shared_cpu, *other_cpus = sorted(os.sched_getaffinity(0))
    if not other_cpus:
        raise NoScene("there is only one CPU")
    os.sched_setaffinity(0, other_cpus)
    cluster = Cluster(binary, dict.fromkeys("abc"), memory="256MiB")
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    for thread in os.listdir(f"/proc/{cluster.nodes['a'].pid}/task"):
        with contextlib.suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread), [shared_cpu])
    for _ in range(0 if control else HOGS):
        hog = subprocess.Popen(["sh", "-c", "while kill -0 $PPID; do :; done"])
        atexit.register(hog.kill)
        os.sched_setaffinity(hog.pid, [shared_cpu])
    for n in range(4):
        threading.Thread(target=keep_writing, args=[cluster.conn("a", 20), f"key{n}"], daemon=True).start()
    began = time.time()
    if wait_for(lambda: "disk is far slower" in cluster.log("a", 1000), PATIENCE):
        print(cluster.log("a", 3))
        return (
            True,
            f"after {time.time() - began:.1f} s the primary handed over for a slow disk, on a tmpfs that all share",
        )
    return False, f"the primary did not take its disk for slow in {PATIENCE} s"


main(scene)
