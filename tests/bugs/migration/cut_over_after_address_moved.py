# case: B312 mended
"""Redis is followed through a stable address, such as a DNS name or a proxy. It fails over: the replica is promoted and
the address now leads there, while the old master still runs and keeps its open connections. The application writes
through that address, stops, and the import is told to stop. Promise (migrating.md): at Ctrl-C "the import applies all
that Redis has by then. Go on only if it exits with 0." usage: cut_over_after_address_moved.py ABREAST [control]   (exit
1: the bug shows; in the control the old master is killed)"""

import contextlib
import socket
import threading

from cluster import Conn
from moving_rig import IS_CONTROL, REDIS_PORT, Import, Redis, new_cluster, no_scene, verdict, wait_for

STABLE_PORT = REDIS_PORT + 2


def pump(source: socket.socket, sink: socket.socket) -> None:
    try:
        while data := source.recv(65536):
            sink.sendall(data)
    except OSError:
        pass
    with contextlib.suppress(OSError):
        sink.shutdown(socket.SHUT_RDWR)


def serve(listener: socket.socket) -> None:
    while True:
        client = listener.accept()[0]
        server = socket.create_connection(("127.0.0.1", master.port))
        for pair in (client, server), (server, client):
            threading.Thread(target=pump, args=pair, daemon=True).start()


cluster, primary = new_cluster()
master = old = Redis()
new = Redis(port=REDIS_PORT + 1, options=["--replicaof", "127.0.0.1", str(old.port)])
threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", STABLE_PORT)),), daemon=True).start()
importer = Import(f"redis://127.0.0.1:{STABLE_PORT}", "--follow")
if not importer.follows() or old.pipe([("SET", "n", 1), ("WAIT", 2, 20_000)]) != ["OK", 2]:
    no_scene(f"the old master lacks a replica: {importer.output}")

new("REPLICAOF", "NO", "ONE")
master = new
if IS_CONTROL:
    old.process.kill()
Conn(STABLE_PORT)("INCR", "n")
importer.process.terminate()
if not wait_for(importer.has_ended, 120):
    verdict(True, "the import has not ended two minutes after SIGTERM")
code, ours = importer.wait(), primary("GET", "n")
importer.show()
verdict(code == 0 and ours != b"2", f"exit {code}; Redis has {new('GET', 'n')}, and the cluster {ours}")
