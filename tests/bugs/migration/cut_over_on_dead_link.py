# case: B269 mended
"""The link to a followed Redis goes silent, Redis takes more writes, and the import is told to stop.
Should: it exits with 0 only if the cluster has those writes.
usage: cut_over_on_dead_link.py ABREAST [control]   (exit 1: the bug shows)"""

import atexit
import socket
import subprocess
import sys
import threading
import time
from typing import Any

from cluster import Cluster, Conn

PORT, REDIS, PROXY = 17100, 17150, 17151
up = threading.Event()
up.set()


def start(command: Any, ready: str) -> Any:
    process = subprocess.Popen(command, stdout=subprocess.PIPE, text=True)
    atexit.register(process.kill)
    if not any(ready in line for line in process.stdout or ()):
        sys.exit(2)
    return process


def pump(a: Any, b: Any) -> None:
    try:
        while (data := a.recv(65536)) and up.wait():
            b.sendall(data)
    except OSError:
        pass


def serve(listener: socket.socket) -> None:
    while True:
        a = listener.accept()[0]
        if not up.is_set():
            a.close()  # New connections fail at once, as when there is no route.
            continue
        b = socket.create_connection(("127.0.0.1", REDIS))
        for pair in (a, b), (b, a):
            threading.Thread(target=pump, args=pair, daemon=True).start()


cluster = Cluster(sys.argv[1], PORT, n=2)
primary = cluster.primary()
start(
    ["redis-server", "--port", str(REDIS), "--dir", cluster.dir, "--save", "", "--repl-diskless-sync-delay", "0"],
    "Ready to accept",
)
threading.Thread(target=serve, args=(socket.create_server(("127.0.0.1", PROXY)),), daemon=True).start()
importer = start(
    [sys.argv[1], "import", f"redis://127.0.0.1:{PROXY}", f"127.0.0.1:{PORT + primary}", "--follow"], "following"
)
time.sleep(1)
if sys.argv[2:] != ["control"]:
    up.clear()
source = Conn(REDIS)
source.pipe([("SET", i, i) for i in range(1000)])
source("CONFIG", "SET", "min-replicas-to-write", 99)
importer.terminate()
print(importer.communicate(timeout=110)[0].strip())
keys = cluster.conn(primary)("DBSIZE")
bad = importer.returncode == 0 and keys != 1000
print(f"{'BUG' if bad else 'right'}: exit {importer.returncode}, with {keys} of 1000 keys")
sys.exit(int(bad))
