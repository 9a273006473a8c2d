#!/usr/bin/env python3
# case: B264 mended
"""Members and etcd are given by name. The first address of etcd's name is silent, etcd's authority is replaced,
and then the only name server stops answering. Each of those alone left the cluster with no primary.
Should: writes resume after the primary's death.
usage: names_stop_failover.py ABREAST   (exit 1: the bug shows)"""

import atexit
import os
import socket
import subprocess
import sys
import tempfile
import threading
import time
from pathlib import Path

from cluster import Cluster

BASE, SILENT, ETCD = 24100, "127.0.1.1", "127.0.1.2"
URL = "etcd://etcd.albums.test:2379/albums"
is_down, was_asked_while_down = threading.Event(), threading.Event()


def serve_names(server: socket.socket) -> None:
    """etcd has two addresses, and every other name is 127.0.0.1."""
    while True:
        query, asker = server.recvfrom(512)
        if is_down.is_set():
            was_asked_while_down.set()
            continue
        question = query[12 : query.index(0, 12) + 5]
        wants_ipv4 = question[-4:-2] == b"\0\1"
        hosts = ([SILENT, ETCD] if b"etcd" in question else ["127.0.0.1"]) if wants_ipv4 else []
        records = b"".join(b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(host) for host in hosts)
        server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([len(hosts)]) + bytes(4) + question + records, asker)


def start_etcd() -> subprocess.Popen[bytes]:
    """With a new authority, whose one certificate serves etcd and its clients."""
    new = "openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes"
    signed = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=DNS:etcd.albums.test"
    for name, more in ("ca", ""), ("etcd", signed):
        command = f"{new} -subj /CN={name} -keyout {name}.key -out {name}.pem {more}"
        subprocess.run(command.split(), check=True, capture_output=True)
    command = f"etcd --listen-client-urls https://{ETCD}:2379 --advertise-client-urls https://{ETCD}:2379"
    command += " --client-cert-auth --trusted-ca-file ca.pem --cert-file etcd.pem --key-file etcd.key"
    etcd = subprocess.Popen(command.split(), stderr=subprocess.DEVNULL)
    atexit.register(etcd.kill)
    return etcd


def main(program: str) -> int:
    names = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    names.bind(("127.0.0.53", 53))
    threading.Thread(target=serve_names, args=[names], daemon=True).start()
    Path("resolv.conf").write_text("nameserver 127.0.0.53\n")
    subprocess.run(["mount", "--bind", "resolv.conf", "/etc/resolv.conf"], check=True)
    etcd = start_etcd()

    # A cluster starts with numeric addresses, so create it again in another folder.
    cluster = Cluster(program, BASE)
    cluster.close()
    cluster.dir, cluster.url = tempfile.mkdtemp(dir=Path.cwd()), URL
    cluster.extra = ["--etcd-ca", "ca.pem", "--etcd-cert", "etcd.pem", "--etcd-key", "etcd.key"]
    members = ",".join(f"n{n}=n{n}.albums.test:{BASE + 10 + n}" for n in range(3))
    init, deadline = [program, "init", "--coordinator", URL, "--members", members, *cluster.extra], time.time() + 60
    while b"exists" not in (refusal := subprocess.run(init, capture_output=True, check=False).stderr):
        if time.time() > deadline:
            print("etcd is not reached by its name:", refusal)
            return 1 if etcd.poll() is None else 2
    for node in range(3):
        cluster.start(node)
    if (primary := cluster.ready(60)) is None:
        print("there is no first primary")
        return 1

    etcd.kill()
    etcd.wait()
    start_etcd()
    is_down.set()
    cluster.kill(primary)
    if cluster.primary(60) is None:
        print("there is no new primary:", cluster.cli("status", (primary + 1) % 3)[1])
        return 1
    return 0 if was_asked_while_down.is_set() else 2


if "INSIDE" not in os.environ:
    inside = ["unshare", "-n", "-m", "sh", "-c", 'ip link set lo up && exec "$@"', "sh", sys.executable, *sys.argv]
    sys.exit(subprocess.call(inside, env={**os.environ, "INSIDE": "1"}))
abreast, scratch = str(Path(sys.argv[1]).resolve()), tempfile.TemporaryDirectory()
os.chdir(scratch.name)
with socket.create_server((SILENT, 2379)):
    sys.exit(main(abreast))
