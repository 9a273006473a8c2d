# case: B630 mended
# nodes may exit: one is removed from the cluster
"""The manual takes a cluster back to one zone by removing the other's members. That fails if the last one is dead.

a and b are in one zone, and c in another. c dies, so writes stop. `member remove c` says that there is no primary.

With `control`, c is alive.
"""

import time

from zones_rig import Cluster, main, wait_for


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, {"a": "one", "b": "one", "c": "two"})
    cluster.conn(cluster.settle())("SET", "key", "saved")
    if not control:
        cluster.kill("c")
        time.sleep(3)
    code, said = cluster.cli("member remove", "b", "c")
    if code or not (primary := wait_for(cluster.primary, 10)):
        return True, f"writes did not resume: {said}"
    value = cluster.conn(primary)("GET", "key")
    return value != b"saved", f"{primary} serves {value}"


main(scene)
