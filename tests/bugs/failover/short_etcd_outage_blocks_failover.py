# case: B583 mended
# case: B583 mended -- return
# case: B583 mended -- whole
# case: B583 mended -- control
"""With one of four members long gone, a primary that dies during a 5 s outage of etcd is never replaced.

d has been down for a while, and a, b and c serve. The machine of a, the primary, fails, and etcd is away for 5 s (it
ran there, or is restarted, or is slow to elect). etcd comes back with all its data. b and c never stopped, and have
every write. Yet there is no primary until an operator accepts the loss of "any write after position 0". 0.3.0 fails
over.

b and c cannot tell that outage from a rollback, during which a and d went on without them. So they should wait, name
those two, and offer `abreast resume`, which loses nothing.

With `return`, a and d come back instead, and no operator is needed.
With `whole`, d is never down, and with `control`, etcd is away for 2 s. There should then be a plain failover.
"""

import sys
import time

from waits import UNHEARD, resumes, says
from zones_rig import Cluster, NoScene, main, wait_for


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abcd"), etcd=True)
    cluster.settle()
    if "whole" not in sys.argv[2:]:
        cluster.kill("d")
    if cluster.settle() != "a" or cluster.ask("a", "SET", "key", "saved", timeout=5) != "OK":
        raise NoScene("a is not the primary")
    time.sleep(3)
    cluster.etcd.kill()
    cluster.etcd.wait()
    cluster.kill("a")
    time.sleep(2 if control else 6)
    cluster.start_etcd()
    if not control and "whole" not in sys.argv[2:]:
        if not says(cluster, "b", UNHEARD) or wait_for(cluster.primary, 3):
            return True, "b and c did not wait, or did not say why"
        if (unheard := cluster.facts("b")["unheard"]) != ["a", "d"]:
            return True, f"they wait for {unheard}"
        if "return" in sys.argv[2:]:
            cluster.start("a")
            cluster.start("d")
        elif not resumes(cluster, "b", UNHEARD):
            return True, "the confirmation was not taken"
    if not (primary := wait_for(cluster.primary, 25)):
        return True, f"no primary after 25 s:\n{cluster.status('b')}"
    value = cluster.ask(primary, "GET", "key", timeout=5)
    return value != b"saved", f"{primary} took over, and GET gives {value}"


main(scene)
