# case: B583 mended
"""With one of four members long gone, a primary that dies during a 5 s outage of etcd is never replaced.

d has been down for a while, and a, b and c serve. The machine of a, the primary, fails, and etcd is away for 5 s (it
ran there, or is restarted, or is slow to elect). etcd comes back with all its data. b and c never stopped, and have
every write. Yet there is no primary until an operator accepts the loss of "any write after position 0". 0.3.0 fails
over.

With `control`, etcd is away for 1 s.
"""

import time

from zones_rig import Cluster, NoScene, main, wait_for


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abcd"), etcd=True)
    cluster.settle()
    cluster.kill("d")
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    time.sleep(3)
    cluster.etcd.kill()
    cluster.etcd.wait()
    cluster.kill("a")
    time.sleep(1 if control else 5)
    cluster.start_etcd()
    if primary := wait_for(cluster.primary, 25):
        return False, f"{primary} took over"
    status = cluster.status("b")
    if "rolled back" not in status:
        raise NoScene(status)
    return True, f"no primary 25 s after etcd came back:\n{status}"


main(scene)
