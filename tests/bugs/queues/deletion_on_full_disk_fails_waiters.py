# case: B626 mended
"""On a nearly full disk, a deletion ends the waits of `XREADGROUP` and `BLMOVE`, though there is nothing to give them.

Ten workers wait. The disk fills, and the operator trims their stream and flushes another database. Each worker is
tried again for that, and is refused as a write. They should go on waiting, and be served once there is room.

With `control` nothing is deleted.

usage: deletion_on_full_disk_fails_waiters.py ABREAST [control]
"""

import os
import shutil
import subprocess

from clocks_rig import wait_until
from cluster import Cluster, Err, enc
from scenes import NoScene, main, memory_folder

WAITS = ["XREADGROUP GROUP workers ann COUNT 1 BLOCK 0 STREAMS events >", "BLMOVE jobs working LEFT LEFT 0"] * 5


def scene(program: str, is_control: bool) -> tuple[object, str]:
    disk = os.environ["ABREAST_SCRATCH"] = memory_folder()
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=1500M", "tmpfs", disk], check=True)
    cluster = Cluster(program, 7000, n=2)
    primary = cluster.ready()
    client, *workers = (cluster.conn(primary) for _ in range(1 + len(WAITS)))
    client.pipe([("XADD", "events", "*", "old", 1), ("XGROUP", "CREATE", "events", "workers", "$")])
    client.pipe([("SET", "cached", 1), ("MOVE", "cached", 1)])
    for number, (worker, wait) in enumerate(zip(workers, WAITS, strict=True)):
        worker.s.sendall(enc([*(["ONCE", number, 1] if number < 2 else []), *wait.split()]))
    wait_until(lambda: b"blocked_clients:10" in client("INFO", "clients"))
    with open(f"{disk}/filler", "wb") as filler:
        os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(disk).free - (8 << 20))
    wait_until(lambda: "nearly full" in client("SET", "probe", 1))
    if not is_control:
        deleted = client.pipe([("XTRIM", "events", "MAXLEN", 0), ("SELECT", 1), ("FLUSHDB",), ("SELECT", 0)])
        if deleted != [1, "OK", "OK", "OK"]:
            raise NoScene(deleted)
    client("WAIT", 2, 500)
    os.remove(f"{disk}/filler")
    wait_until(lambda: client("SET", "probe", 1) == "OK")
    client.pipe([("XADD", "events", "*", "new", 1), ("RPUSH", "jobs", 1)] * 5)
    errors = [reply for worker in workers if isinstance(reply := worker.read(), Err)]
    return errors, f"{len(errors)} of {len(workers)} workers were refused: {set(errors)}"


main(scene)
