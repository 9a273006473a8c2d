#!/usr/bin/env python3
# case: B277 mended
"""`abreast status` against a node that has all its --max-clients must answer, or say that this is why not.

    status_at_max_clients.py ABREAST

Other clients are told `-ERR max number of clients reached`. An operator who is told "cannot reach" takes the node for
dead.
"""

import atexit
import os
import shutil
import signal
import socket
import subprocess
import sys
import time
from typing import Any

from scenes import memory_folder

BIN, PORT, TRIES = sys.argv[1], 27600, 20
os.environ["ABREAST_PASSWORD"] = "secret"
d = memory_folder()
nodes: list[subprocess.Popen[bytes]] = []


@atexit.register
def clean_up() -> None:
    for node in nodes:
        node.kill()
        node.wait()
    shutil.rmtree(d)


signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
members = ",".join(f"n{i}=127.0.0.1:{PORT + 10 + i}" for i in range(2))
subprocess.run([BIN, "init", "--coordinator", f"file://{d}/c", "--members", members], check=True, capture_output=True)
for i in range(2):
    options = f"""--name n{i} --dir {d}/n{i} --coordinator file://{d}/c --listen 127.0.0.1:{PORT + i}
        --peer-listen 127.0.0.1:{PORT + 10 + i} --threads 2 --memory 64MiB --max-clients 100"""
    nodes.append(subprocess.Popen([BIN, "node", *options.split()], stderr=subprocess.DEVNULL))


def status() -> Any:
    r = subprocess.run([BIN, "status", f"127.0.0.1:{PORT}"], capture_output=True, text=True, timeout=30)
    return (r.stdout + r.stderr).strip()


for _ in range(100):
    if "primary" in status():
        break
    time.sleep(0.2)
held = []
for _ in range(200):
    held.append(socket.create_connection(("127.0.0.1", PORT), 5))
    held[-1].sendall(b"AUTH secret\r\n")
    if b"max number of clients" in held[-1].recv(100):
        break
else:
    print("could not test: the limit was never reached")
    sys.exit(2)
wrong = [s for s in (status() for _ in range(TRIES)) if "primary" not in s and "clients" not in s]
if wrong:
    print(f"FAIL: {len(wrong)} of {TRIES} times, status did not say that the node is full, but: {wrong[0]}")
    sys.exit(1)
print("ok")
