# case: B691 mended
# case: B691 mended -- hidden
"""A follow that is resumed from a lagging replica loses keys that were renewed while it was stopped, and exits with 0.

usage: resume_from_lagging_replica.py ABREAST [control|bug|hidden] [REDIS]

The import is stopped, the master renews a key, and the cluster sweeps its copy. The import is run again while the
renewal is still on its way to the replica. In the control it has arrived, and the import names the key.
With `hidden` the master cannot be asked meanwhile either.
"""

import contextlib
import socket
import sys
import threading

from moving_rig import IS_CONTROL, REDIS_PORT, Redis, follow, new_cluster, no_scene, verdict, wait_for
from proxy import start_proxy

LINK_PORT: int = 17140
PROGRAM: str = [*sys.argv, "", "", ""][3] or "redis-server"
is_open = threading.Event()


def gated(source: socket.socket, sink: socket.socket) -> None:
    stalls = is_open.is_set() or "hidden" in sys.argv
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if stalls:
                is_open.wait()
            sink.sendall(data)


is_open.set()
_, client = new_cluster(n=2)
master = Redis(PROGRAM)
start_proxy(LINK_PORT, master.port, gated, gated)
replica = Redis(PROGRAM, REDIS_PORT + 1, ["--replicaof", "127.0.0.1", str(LINK_PORT)])
if not wait_for(lambda: master("SET", "first", 1) and master("WAIT", 1, 100) == 1 and replica("GET", "first")):
    no_scene("the replica has no link")
importer = follow(replica)
master("SET", "session", "ann", "EX", 4)
if not wait_for(lambda: client("GET", "session")) or importer.cut_over():
    no_scene(f"the first run fails: {importer.output}")

if not IS_CONTROL:
    is_open.clear()
if master("EXPIRE", "session", 3600) != 1 or not wait_for(lambda: client("DBSIZE") == 1):
    no_scene("the key was not renewed in time, or is not swept")
importer = follow(replica)
is_open.set()
master("SET", "first", 2)
master("CONFIG", "SET", "min-replicas-to-write", 99)
if not wait_for(lambda: client("GET", "first") == b"2"):
    no_scene("writes do not arrive")
code = importer.cut_over()
importer.show()
found = [it("GET", "session") for it in (master, replica, client)]
is_named = code != 0 and "session" in importer.output
verdict(
    not is_named and found[2] != found[0], f"exit code {code}; the master, the replica and the cluster have {found}"
)
