# case: B418 mended alone
"""After a failover, every write is refused until a backup that was left to fall behind has replayed its backlog.

Of three nodes, c is on a busier machine. It saves the log promptly and replays it more slowly, so under load it
falls behind alone, as documented. Then the primary is killed. b is up to date, is elected at once, and can save
writes on c. But a second later admission control shuts its gate completely, and writes get "-TRYAGAIN the primary
is overloaded" until c has caught up. The outage grows with the length of the load.

storage.md: "While most backups are catching up from far behind, writes get under half of the backups' replay
speed." P120: "Writes go on while any one backup runs".

With `control` a fourth node keeps up too, and writes resume within a second.
"""

import atexit
import os
import subprocess
import time

from zones_rig import Cluster, NoScene, encode, main, sh

LOAD_SECONDS = 20
ALLOWED_SECONDS = 5


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 2:
        raise NoScene("it needs two cores")
    os.sched_setaffinity(0, cores[1:])
    quick = ["b"] + ["d"] * control
    cluster = Cluster(binary, dict.fromkeys(["a", "c", *quick]), memory="256MiB")
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    sh(f"taskset -apc {cores[0]} {cluster.nodes['c'].pid}")
    for _ in range(12):
        neighbour = subprocess.Popen(["taskset", "-c", str(cores[0]), "sh", "-c", "while :; do :; done"])
        atexit.register(neighbour.kill)

    keys = [[f"key:{request}:{index}" for index in range(500)] for request in range(40)]
    requests = b"".join(encode(["MSET", *(word for key in some for word in (key, "value"))]) for some in keys)
    writer, end = cluster.conn("a", 20), time.time() + LOAD_SECONDS
    while time.time() < end:
        writer.socket.sendall(requests)
        for _ in keys:
            writer.read()
    print(cluster.status("a"))

    cluster.kill("a")
    acknowledged, refusals = [time.time()], set()
    while time.time() < acknowledged[0] + 25:
        replies = {cluster.ask(name, "SET", "key", 1, timeout=10) for name in quick}
        if "OK" in replies:
            acknowledged.append(time.time())
        refusals |= replies - {"OK"}
        time.sleep(0.05)
    print(*refusals, sep="\n")
    gap = max(later - earlier for earlier, later in zip(acknowledged, [*acknowledged[1:], time.time()], strict=True))
    return gap > ALLOWED_SECONDS, f"after the primary was killed, no write was taken for {gap:.1f} s"


main(scene)
