# case: B654 mended
"""A cut-over from a replica that is receiving one large value exits with 0, without that and all later writes.

The import follows a Redis replica, with a user that only the replica has, so the master cannot be asked. The link
between the two carries 2 MB a second, without delay or pause. The master takes a burst of small writes, a value of
8 MB, and 100 orders. The operator stops the writes and cuts over. The replica's `master_repl_offset` counts only whole
commands, so it stands still during the large one, and the import takes that for the end. A way round B605's fix.
The cut-over must be refused, and then succeed with a marker that is queued behind all that.

usage: large_value_looks_idle.py ABREAST [control]     (the control writes the same bytes in values of 100 kB)
"""

import contextlib
import socket
import time

from moving_rig import (
    IS_CONTROL,
    LARGE_BACKLOG,
    Import,
    Redis,
    cut_over_by_marker,
    expect_refusal,
    new_cluster,
    no_scene,
    wait_for,
)
from proxy import start_proxy

PROXY_PORT, REPLICA_PORT = 17140, 17151
BYTES_A_SECOND = 2_000_000


def carry(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data)
            time.sleep(len(data) / BYTES_A_SECOND)


_, client = new_cluster(n=2)
master = Redis()
start_proxy(PROXY_PORT, master.port, carry, carry)
replica = Redis(port=REPLICA_PORT, options=["--replicaof", "127.0.0.1", str(PROXY_PORT), *LARGE_BACKLOG])
replica("ACL", "SETUSER", "mover", "on", ">secret", "+sync", "+psync", "+replconf", "+info")
master("SET", "first", 1)
if not wait_for(lambda: master("WAIT", 1, 100) == 1):
    no_scene("the replica has no link")
url = f"redis://mover:secret@127.0.0.1:{REPLICA_PORT}"
importer = Import(url, "--follow")
if not importer.follows():
    no_scene(f"the import does not follow: {importer.output}")

sizes = [100_000] * 20 + ([100_000] * 80 if IS_CONTROL else [8_000_000])
master.pipe([("SET", f"blob:{i}", "x" * size) for i, size in enumerate(sizes)])
master.pipe([("SET", f"order:{i}", i) for i in range(100)])
master("CONFIG", "SET", "min-replicas-to-write", 99)
expect_refusal(importer)
cut_over_by_marker(url, master, client)
