# case: B737 mended -- during
# case: B737 mended -- before
# nodes may exit: one meets damage, and is stopped
"""SIGTERM meets a node that restarts in place because its store and log were truncated.

An outage of etcd draws the new start out. With `during` the signal comes in that start, and the node exited with 0.
With `before` it comes between the failure and the restart, and was lost.

Promise (upgrading.md): a node stops on SIGTERM, and exits with 0 only if all that it holds is on its disk.
With `control` nothing is truncated.
"""

import os
import signal
import sys
import time
from pathlib import Path

from zones_rig import Cluster, NoScene, main, wait_for


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, dict.fromkeys("abc"), etcd=True)
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    cluster.conn("a", 30).pipe([("SET", key, os.urandom(10_000)) for key in range(1000)])
    wait_for(lambda: cluster.cli("verify", "a")[0] == 0, 30, "checkpoint")
    # After a start, only its files have the data.
    cluster.kill("b", how=signal.SIGTERM)
    cluster.start("b")
    cluster.settle()
    cluster.etcd.kill()
    if not is_control:
        for path in [*Path(cluster.dir, "b/store").iterdir(), *Path(cluster.dir, "b/log").iterdir()]:
            os.truncate(path, 0)
        verifier = cluster.conn("a")
        verifier.socket.sendall(b"ABREAST VERIFY\r\n")
        sign, end = "starting again" if "during" in sys.argv else "must stop", time.time() + 30
        while sign not in cluster.log("b", 200):
            if time.time() > end:
                raise NoScene(f"b met no damage:\n{cluster.log('b')}")
            time.sleep(0.001)
        if "during" in sys.argv:
            wait_for(lambda: "coordinator" in cluster.log("b", 200).partition(sign)[2], 30, "new start")
    cluster.nodes["b"].terminate()
    wait_for(lambda: not cluster.alive("b"), 60)
    code = cluster.nodes["b"].poll()
    return code is None or (code == 0) != is_control, f"b's exit code is {code}\n{cluster.log('b', 4)}"


main(scene)
