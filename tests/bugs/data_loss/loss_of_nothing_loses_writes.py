# case: B592 mended
# case: B592 mended -- elsewhere
"""`accept-loss` says that nothing is lost, and then gives up acknowledged writes if their node goes down meanwhile.

a and b save 100 writes while c and d are down. After a power cut a comes back empty, b intact, and c with its old
data. The cluster waits for d, and `accept-loss` says that the loss "is nothing if the coordinator was not rolled
back". It was not. b goes down before the operator repeats the command with the options that it printed. It should be
called off, but those are `--yes --after 0`, so it goes on with c's old log.

With `control`, b stays up. With `elsewhere`, all that was printed is given to a, which has shown nothing.
"""

import re
import sys
import time

from zones_rig import Cluster, NoScene, main, wait_for

WRITES = 100


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abcd"), etcd=True)
    for name in "dc":
        cluster.settle()
        cluster.kill(name)
    client = cluster.conn(cluster.settle())
    if [client("INCR", "counter") for _ in range(WRITES)][-1] != WRITES:
        raise NoScene("a write was refused")
    time.sleep(2)
    cluster.kill("a", "b")
    cluster.wipe("a")
    for name in "abc":
        cluster.start(name)
    if wait_for(cluster.primary, 6):
        return False, "no loss had to be accepted"
    shown = cluster.cli("accept-loss", "c")[1]
    asked, options = ("a", r"--yes .*(?= to go on)") if "elsewhere" in sys.argv else ("c", r"--yes --after \d+")
    if not (advice := re.search(options, shown)):
        raise NoScene(shown)
    if not control:
        cluster.kill("b")
    time.sleep(1)
    code, said = cluster.cli("accept-loss", asked, *advice[0].split())
    if code:
        return False, said.splitlines()[-1]
    value = cluster.conn(wait_for(cluster.primary, 15, "primary"))("GET", "counter")
    return value != b"%d" % WRITES, f"after {WRITES} acknowledged INCRs and {advice[0]}, GET gives {value}"


main(scene)
