# case: B727 mended -- bug
"""A cut-over from a Redis 6 master, whose user lacks INFO, is told an old offset, and exits with 0 short of the end.

usage: cut_over_joins_older_snapshot.py ABREAST bug|control [REDIS]

Without INFO the import learns the offset as a new replica does. Redis 6 has it share a file that it is already saving
for another replica, and tells it that file's offset. A later Redis plays it, behind a proxy that spoils the options
that Redis 6.0 lacks. The proxy also holds the last writes back on the import's old link.
In the control no other replica is being served.
"""

import contextlib
import socket
import sys
import threading

from moving_rig import IS_CONTROL, REDIS_PORT, Import, Redis, new_cluster, no_scene, verdict, wait_for
from proxy import hang_up, start_proxy

FRONT_PORT = 17141
PROGRAM = [*sys.argv, "redis-server"][3]
is_cutting_over = threading.Event()


def inward(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data.replace(b"rdb-only", b"not-here"))
    hang_up(source, sink)


def outward(source: socket.socket, sink: socket.socket) -> None:
    is_old = not is_cutting_over.is_set()
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if is_old and b"order:" in data:
                return
            sink.sendall(data)
    hang_up(source, sink)


_, client = new_cluster(n=2)
master = Redis(PROGRAM, options=["--repl-diskless-sync", "no"])
master("ACL", "SETUSER", "mover", "on", ">secret", "+sync", "+psync", "+replconf")
start_proxy(FRONT_PORT, master.port, inward, outward)
importer = Import(f"redis://mover:secret@127.0.0.1:{FRONT_PORT}", "--follow")
master.pipe([("SET", f"old:{number}", number) for number in range(100)])
if not importer.follows() or not wait_for(lambda: client("DBSIZE") == 100):
    no_scene(f"the import does not follow: {importer.output}")

if not IS_CONTROL:
    # This stands for a data set that takes a few seconds to save.
    master("CONFIG", "SET", "rdb-key-save-delay", 30_000)
    other = Redis(PROGRAM, REDIS_PORT + 1, ["--replicaof", "127.0.0.1", str(REDIS_PORT)])
    if not wait_for(lambda: b"rdb_bgsave_in_progress:1" in master("INFO", "persistence")):
        no_scene("the source does not save for its replica")
    master("CONFIG", "SET", "rdb-key-save-delay", 0)
master.pipe([("SET", f"order:{number}", number) for number in range(100)])
if (b"rdb_bgsave_in_progress:1" in master("INFO", "persistence")) == IS_CONTROL:
    no_scene("the save has ended too soon, or not at all")
is_cutting_over.set()
code = importer.cut_over()
importer.show()
verdict(code or client("DBSIZE") != 200, f"the cut-over exited with {code}, with {client('DBSIZE')} of 200 keys")
