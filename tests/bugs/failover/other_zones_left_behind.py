# case: B417 mended alone
"""The primary keeps pace only with backups in its own zone, so the loss of that zone means a long outage.

Five nodes run in three zones: a1 (the primary), a2, a3, b1 and c1. b1 and c1 are on busier machines, so they save
the log promptly and replay it more slowly. Clients write flat out for 20 s. The median backup and the closest
backup are both in zone a, so nothing holds the primary back, and b1 and c1 both fall ever further behind.
`status` has no `Zones:` line. Then zone a is lost, and nothing is served until b1 or c1 has replayed its backlog.
The outage grows with the length of the load.

deploying.md: with three zones, "Writes resume by themselves within about a second, and the other backups serve reads
throughout".

With `control` there is no a3. The median backup is then b1 or c1, and the same loss costs a second or two.
"""

import atexit
import os
import subprocess
import time

from zones_rig import Cluster, NoScene, encode, main, sh, wait_for

LOAD_SECONDS = 20
ALLOWED_SECONDS = 5


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cores = sorted(os.sched_getaffinity(0))
    if len(cores) < 2:
        raise NoScene("it needs two cores")
    home = ["a1", "a2"] + ["a3"] * (not control)
    os.sched_setaffinity(0, cores[1:])
    cluster = Cluster(binary, {name: name[0] for name in [*home, "b1", "c1"]}, memory="256MiB")
    if cluster.settle() != "a1":
        raise NoScene("a1 is not the primary")
    for name in "b1", "c1":
        sh(f"taskset -apc {cores[0]} {cluster.nodes[name].pid}")
    for _ in range(12):
        neighbour = subprocess.Popen(["taskset", "-c", str(cores[0]), "sh", "-c", "while :; do :; done"])
        atexit.register(neighbour.kill)

    keys = [[f"key:{request}:{index}" for index in range(500)] for request in range(40)]
    requests = b"".join(encode(["MSET", *(word for key in some for word in (key, "value"))]) for some in keys)
    writer, end = cluster.conn("a1", 20), time.time() + LOAD_SECONDS
    while time.time() < end:
        writer.socket.sendall(requests)
        for _ in keys:
            writer.read()
    status = cluster.status("a1")
    print(status)
    if "Zones:" in status or cluster.primary(["a1"]) != "a1":
        raise NoScene("status warns of the zones, or a1 takes no writes")

    cluster.kill(*home)
    began = time.time()
    primary = wait_for(cluster.primary, 30)
    took = time.time() - began
    outcome = f"{primary} took writes" if primary else "there was still no primary"
    return took > ALLOWED_SECONDS, f"{outcome} {took:.1f} s after zone a was lost"


main(scene)
