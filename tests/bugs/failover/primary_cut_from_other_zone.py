# case: B351 mended
"""A primary that reaches only its own zone keeps the role for ever, and the whole cluster stops.

Four nodes run in two zones: a1 (the primary), a2, b1 and b2. a1 loses its route to zone b. Nothing else fails:
a2, b1 and b2 reach each other and etcd, so they are all but one of the nodes, in two zones.

runbooks.md: "A side without a primary elects one if it has etcd's majority and all but one of the nodes".
failover.md: a leader that answers heartbeats but makes no progress gives up the role.

With `control`, a1 is cut off from a2 as well, which is the worse fault. The others then elect a primary at once.
"""

import time

from zones_rig import Cluster, NoScene, main, wait_for

PATIENCE = 60


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, {"a1": "a", "a2": "a", "b1": "b", "b2": "b"}, etcd=True)
    if cluster.settle() != "a1":
        raise NoScene("a1 is not the primary")
    time.sleep(2)
    cluster.cut(["a1"], ["b1", "b2"] + ["a2"] * control)
    began = time.time()
    time.sleep(0.7)
    if primary := wait_for(cluster.primary, PATIENCE):
        return False, f"{primary} took writes {time.time() - began:.1f} s after the cut"
    for name in "a2", "b1":
        print(f"status at {name}:\n{cluster.status(name)}")
    print("switchover:", cluster.cli("switchover", "a2", "--to", "a2"))
    reads = {name: str(cluster.ask(name, "GET", "probe", timeout=3)).split()[0] for name in cluster.zones}
    return (
        True,
        f"no node took a write for {PATIENCE} s, though a2, b1 and b2 reach each other and etcd; reads: {reads}",
    )


main(scene)
