# case: B693 mended
"""A cut-over from a replica of a replica is told how far its master is, forgets that, and exits with 0 short of it.

usage: chain_forgets_masters_offset.py ABREAST [control|bug] [REDIS]

top -> middle -> source. The import can ask the middle, which has every write. Its link to the source delays everything
by 3.5 s. Only the top does not know the import's user. In the control it does.
The cut-over must come as far as the middle is, and then be refused. It must succeed with a marker.
"""

import socket
import sys
import threading
import time

from moving_rig import (
    IS_CONTROL,
    REDIS_PORT,
    Import,
    Redis,
    cut_over_by_marker,
    expect_refusal,
    new_cluster,
    no_scene,
    verdict,
    wait_for,
)
from proxy import delayed, start_proxy

LINK_PORT: int = 17140
DELAY: float = 3.5
PROGRAM: str = [*sys.argv, "", "", ""][3] or "redis-server"
is_slow = threading.Event()


def late(source: socket.socket, sink: socket.socket) -> None:
    """Delays only the replica's link, which is open before the delay begins."""
    delayed((lambda: 0) if is_slow.is_set() else (lambda: DELAY * is_slow.is_set()))(source, sink)


_, client = new_cluster(n=2)
top = Redis(PROGRAM, options=["--repl-ping-replica-period", "1"])
middle = Redis(PROGRAM, REDIS_PORT + 1, ["--replicaof", "127.0.0.1", str(REDIS_PORT)])
start_proxy(LINK_PORT, middle.port, delayed(lambda: 0), late)
source = Redis(PROGRAM, REDIS_PORT + 2, ["--replicaof", "127.0.0.1", str(LINK_PORT)])
for server in [source, middle, *[top] * IS_CONTROL]:
    server("ACL", "SETUSER", "mover", "on", ">secret", "+sync", "+psync", "+replconf", "+info")
if not wait_for(lambda: top("INCR", "first") and source("GET", "first") and b"status:up" in source("INFO")):
    no_scene("the chain has no links")
url = f"redis://mover:secret@127.0.0.1:{source.port}"
importer = Import(url, "--follow")
top("SET", "second", 1)
if not importer.follows() or not wait_for(lambda: client("GET", "second")):
    no_scene(f"the import does not follow: {importer.output}")

is_slow.set()
time.sleep(DELAY)  # The link fills with pings.
top.pipe([("SET", f"order:{i}", i) for i in range(100)])
top("CONFIG", "SET", "min-replicas-to-write", 99)
if not wait_for(lambda: middle("GET", "order:99")):
    no_scene("the middle lacks the writes")
if not IS_CONTROL:
    expect_refusal(importer)
code = importer.cut_over()
missing = set(middle("KEYS", "*")) - set(client("KEYS", "*"))
if missing or IS_CONTROL:
    verdict(code or missing, f"the cut-over exited with {code}, and {len(missing)} keys are missing")
cut_over_by_marker(url, top, client)
