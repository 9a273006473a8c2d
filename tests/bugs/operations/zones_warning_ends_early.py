# case: B389 mended
"""`status` drops its `Zones:` warning as soon as a member starts, long before that member can save a write.

Three nodes run in zones a, b and c. c is down while 200 MB are written, and `status` warns. c starts again, and
catches up over links of 3 MB/s. Two seconds later `status` has no `Zones:` line and no `Trouble:` line, and
`zone_risk` is null. Zone b is then lost, and all writes and reads stop until c has caught up.

deploying.md: "If the cluster would not survive the loss of some zone, a line that starts with `Zones:` says why."
P166: "Writes then resume within about a second, with no operator, whenever `status` had no `Zones:` line."

With `control`, c has missed nothing.
"""

import os
import time

from zones_rig import Cluster, NoScene, main, sh, wait_for

PATIENCE = 20


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, {name: name for name in "abc"})
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    cluster.kill("c")
    wait_for(lambda: cluster.facts("a").get("zone_risk"), 10, "warning while c is down")
    client = cluster.conn("a", 20)
    for n in range(0 if control else 200):
        if client("SET", f"key{n % 10}", os.urandom(1_000_000)) != "OK":
            raise NoScene("a write was refused")
    sh("tc qdisc add dev v3 root tbf rate 24mbit burst 128kb latency 20ms")  # v3 leads to c.
    cluster.start("c")
    time.sleep(2)
    wait_for(lambda: cluster.facts("a").get("zone_risk", "unknown") is None, 120, "end of the warning")
    print(cluster.status("a"))
    cluster.kill("b")
    began = time.time()
    if wait_for(cluster.primary, PATIENCE):
        return False, f"writes went on {time.time() - began:.1f} s after zone b was lost"
    print(cluster.status("a"))
    write, read = cluster.ask("a", "SET", "probe", 1), cluster.ask("a", "GET", "probe", timeout=3)
    return (
        True,
        f"status had no Zones: line, yet nothing served for {PATIENCE} s without zone b. SET: {write}. GET: {read}",
    )


main(scene)
