# case: B726 mended -- asked
# case: B726 mended -- stalled
# case: B726 mended -- hidden
# case: B726 mended -- key-by-key
"""A plain import from a replica that lags exits with 0, without its master's last writes.

usage: snapshot_of_lagging_replica.py ABREAST asked|stalled|hidden|key-by-key [REDIS]

The link to the replica holds back the master's last 100 writes.

- asked: the master can be asked, and the link carries again after 2 s. The import must wait, and succeed.
- stalled: the link stays as it is. The import must exit with 1, and succeed once it carries again.
- hidden: the master cannot be asked. The import must exit with 1. With a marker it must write nothing until that has
  reached the replica, and then succeed.
- key-by-key: the same, from a replica that takes no replicas.
"""

import contextlib
import socket
import sys
import threading

from moving_rig import MARKER, NO_PROOF, Import, Redis, new_cluster, no_scene, verdict, wait_for, write_marker
from proxy import start_proxy

LINK_PORT, REPLICA_PORT = 17140, 17151
SCENE, PROGRAM = sys.argv[2], [*sys.argv, "redis-server"][3]
IS_HIDDEN = SCENE in ("hidden", "key-by-key")
is_open = threading.Event()


def carry(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if b"order:" in data:
                is_open.wait()
            sink.sendall(data)


def expect(code: int, reason: str, keys: int, *options: str) -> None:
    importer = Import(f"redis://mover:secret@127.0.0.1:{REPLICA_PORT}", "--flush", *options)
    found = importer.wait(), reason in importer.output, client("DBSIZE")
    importer.show()
    if found != (code, True, keys):
        verdict(True, f"exit code {found[0]} with {found[2]} keys, not {code} with {keys} and the words {reason!r}")


_, client = new_cluster(n=2)
master = Redis(PROGRAM)
start_proxy(LINK_PORT, master.port, carry, carry)
replica = Redis(PROGRAM, REPLICA_PORT, ["--replicaof", "127.0.0.1", str(LINK_PORT)])
rights = ["~*", "+@all", "-sync"] if SCENE == "key-by-key" else ["+sync", "+psync", "+replconf", "+info"]
for server in [replica] if IS_HIDDEN else [replica, master]:
    server("ACL", "SETUSER", "mover", "on", ">secret", *rights)
if not wait_for(lambda: master("SET", "first", 1) and master("WAIT", 1, 100) == 1 and replica("GET", "first")):
    no_scene("the replica has no link")
master.pipe([("SET", f"order:{number}", number) for number in range(100)])

if IS_HIDDEN:
    expect(1, NO_PROOF, 1)
    write_marker(master)
    client("SET", "ours", 1)
    expect(1, "the source lacks the marker", 2, "--marker", MARKER)
    is_open.set()
    if not wait_for(lambda: replica("GET", MARKER)):
        no_scene("the marker does not arrive")
    expect(0, "Imported", 102, "--marker", MARKER)
else:
    if SCENE == "stalled":
        expect(1, "bytes behind its master", 1)
    threading.Timer(2, is_open.set).start()
    expect(0, "Imported", 101)
verdict(False, "it exited with 0 only once it had every write")
