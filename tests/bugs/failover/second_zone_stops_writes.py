# case: B353 mended
"""Adding the first member of a second zone stops all writes, until it has fetched what was written during its copy.

a1, a2 and a3 run in zone a, with 100 MB of data, and a client writes 1.5 MB a second. b1 is added in zone b, behind a
link of 3 MB a second. Nothing fails. Once b1 has the log as far as it went when b1 connected, it becomes the only
backup that counts, though it is still half a minute behind.

deploying.md: "A cluster that has run with fewer than two zones keeps its old commit rule until a backup outside the
primary's zone has caught up. So writes go on while the first member of a second zone copies the data."

With `control`, the new member is in zone a, behind the same link.
"""

import itertools
import os
import threading
import time
from typing import Any

from zones_rig import Cluster, NoScene, main, sh, wait_for

LONGEST_GAP = 3


def keep_writing(cluster: Cluster, acknowledged: Any, errors: Any) -> None:
    client = cluster.conn("a1", 60)
    try:
        while True:
            sent = time.time()
            reply = client("SET", "key", os.urandom(75_000))
            acknowledged.append(time.time()) if reply == "OK" else errors.append(reply)
            time.sleep(max(0, sent + 0.05 - time.time()))
    except OSError:
        pass


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, {"a1": "a", "a2": "a", "a3": "a"}, memory="1GiB")
    if cluster.settle() != "a1":
        raise NoScene("a1 is not the primary")
    if cluster.cli("member add", "a1", f"b1={cluster.host('b1')}:7100")[0]:
        raise NoScene("b1 was not added")
    client = cluster.conn("a1", 20)
    if any(client("SET", f"key{n}", os.urandom(100_000)) != "OK" for n in range(1000)):
        raise NoScene("a write was refused")
    sh("tc qdisc add dev v4 root tbf rate 25mbit burst 128kb latency 20ms")  # v4 leads to b1.

    acknowledged = [time.time()]
    errors: list[str] = []
    threading.Thread(target=keep_writing, args=[cluster, acknowledged, errors], daemon=True).start()
    cluster.zones["b1"] = "a" if control else "b"
    cluster.start("b1")
    wait_for(lambda: cluster.ask("b1", "EXISTS", "key") == 1, 150, "read on b1")
    time.sleep(3)

    times = [*acknowledged, time.time()]
    gap, at = max((later - earlier, earlier - times[0]) for earlier, later in itertools.pairwise(times))
    print(cluster.log("a1", 4))
    saw = f"the longest time with no acknowledged write was {gap:.1f} s, from {at:.0f} s after b1's start"
    return gap > LONGEST_GAP, f"{saw}; {len(errors)} writes failed {sorted(set(errors))}"


main(scene)
