#!/usr/bin/env python3
# case: B404 mended
# case: B404 mended -- bare
"""The operator follows "Accepting a loss". Step 2 prints a position, up to which no write is given up. Then the node
with the best log becomes unreachable. Step 3, the same command with --yes, does not know what step 2 printed: it
takes whatever position there is now. The cluster goes on from two stale nodes, and the returning node cuts its log.
Should: the command is called off, and the writes up to the printed position survive.
If step 2 prints an `--after N` for step 3, the script passes it on, unless it is given `bare`.
usage: accept_loss_forgets_shown_position.py ABREAST [control]   (control: the node stays in reach)"""

import re
import signal
import sys
import time

from zones_rig import Cluster, NoScene, main, wait_for

WRITES = 500


def scene(binary: str, control: bool) -> tuple[bool, str]:
    cluster = Cluster(binary, dict.fromkeys("abcd"))
    cluster.settle()
    cluster.kill("c", "d")
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    client = cluster.conn("a")
    if client.pipe([("SET", f"k{n}", n) for n in range(WRITES)]) != ["OK"] * WRITES:
        raise NoScene("writes were refused")
    last = client("POSITION")
    time.sleep(1.5)
    # A power cut, which a does not survive.
    cluster.kill("a", "b")
    for name in "bcd":
        cluster.start(name)
    wait_for(lambda: (cluster.facts("c").get("loss_after") or 0) >= last, 20, "wait")

    asked = cluster.cli("accept-loss", "c")[1]
    shown = int(re.findall(r"after position (\d+)", asked)[0])
    if shown < last:
        raise NoScene(f"step 2 printed {shown}")
    if not control:
        cluster.nodes["b"].send_signal(signal.SIGSTOP)
    time.sleep(2)
    passed_on = [word for found in re.findall(r"--after \d+", asked)[:1] for word in found.split()]
    if "bare" in sys.argv:
        passed_on = []
    code, said = cluster.cli("accept-loss", "c", "--yes", *passed_on)
    cluster.nodes["b"].send_signal(signal.SIGCONT)
    if code != 0:
        time.sleep(2)
        cluster.cli("accept-loss", "c", "--yes", *passed_on)
    primary = cluster.settle()
    missing = cluster.conn(primary).pipe([("GET", f"k{n}") for n in range(WRITES)]).count(None)
    return missing > 0, (
        f"step 2 printed position {shown}; step 3 exited with {code} ({said.splitlines()[-1]}); "
        f"{missing} of {WRITES} acknowledged writes up to position {last} are gone"
    )


main(scene)
