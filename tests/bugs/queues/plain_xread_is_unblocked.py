# case: B498 mended
"""An `XREAD` or `XREADGROUP` without `BLOCK` is ended like a blocked command, by a primary that has lost its backups.

Usage: script ABREAST [control]

docs/reference/limits.md: such a primary refuses a read with `-MASTERDOWN`, and a write with `-NOREPLICAS`. Only a
command that was blocked gets `-UNBLOCKED`.

The control sends `XLEN` and `XACK`.
"""

import signal
import time

from cluster import Cluster, enc
from scenes import main

READS = ["XREAD COUNT 1 STREAMS block 0", "XREADGROUP GROUP block block STREAMS block >"]
OTHERS = ["XLEN block", "XACK block block 1-1"]


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    cluster.conn(primary)("XGROUP", "CREATE", "block", "block", 0, "MKSTREAM")
    clients = {command: cluster.conn(primary) for command in (OTHERS if is_control else READS)}
    for backup in {0, 1, 2} - {primary}:
        cluster.p[backup].send_signal(signal.SIGSTOP)
    time.sleep(1)
    for command, client in clients.items():
        client.s.sendall(enc(command.split()))
    replies = [str(client.read()).split()[0] for client in clients.values()]
    return "UNBLOCKED" in replies, f"the replies were {replies}"


main(scene)
