"""A cluster on a real etcd whose nodes can be cut off, and a RESP3 connection. It needs etcd, nft and a network
namespace of its own."""

import atexit
import select
import shutil
import socket
import subprocess
import sys
import time
from typing import Any

from cluster import Cluster, Err, enc
from scenes import exit_without_scene, memory_folder
from scenes import no_scene as no_scene

sys.excepthook = exit_without_scene


def nft(script: str) -> None:
    subprocess.run(["nft", "-f", "-"], input=script, text=True, check=True)


class Network(Cluster):
    """Node i has the ports base + i (clients), + 10 (peers), + 20 (Sentinel), + 30 (cluster) and + 40 (HTTP).

    Each node runs under a group id of its own, by which the firewall knows the calls that it makes.
    """

    def __init__(self, binary: str, base: int, n: int = 3, threads: int = 2, **options: Any) -> None:
        self.threads, self.etcd_port = threads, base + 50
        folder = memory_folder()
        clients, peers = (f"http://127.0.0.1:{self.etcd_port + i}" for i in (0, 1))
        etcd = subprocess.Popen(
            [
                "etcd",
                "--data-dir",
                folder,
                "--listen-client-urls",
                clients,
                "--advertise-client-urls",
                clients,
                "--listen-peer-urls",
                peers,
                "--initial-advertise-peer-urls",
                peers,
                "--initial-cluster",
                f"default={peers}",
            ],
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        )
        atexit.register(shutil.rmtree, folder)
        atexit.register(etcd.wait)
        atexit.register(etcd.kill)
        for _ in range(50):
            if (
                subprocess.run(
                    ["etcdctl", "--endpoints", clients, "endpoint", "health"], capture_output=True
                ).returncode
                == 0
            ):
                break
            time.sleep(0.2)
        self.coordinator = f"etcd://127.0.0.1:{self.etcd_port}/albums"
        members = ",".join(f"n{i}=127.0.0.1:{base + 10 + i}" for i in range(n))
        subprocess.run(
            [binary, "init", "--coordinator", self.coordinator, "--members", members], check=True, capture_output=True
        )
        nft(
            "add table inet cuts\n"
            + "".join(
                f"add chain inet cuts mark{i} {{ type filter hook output priority 0; }}\n"
                f"add rule inet cuts mark{i} meta skgid {4000 + i} tcp dport "
                f"{{ {base + 10}-{base + 19}, {self.etcd_port} }} ct mark set {i + 1}\n"
                f"add chain inet cuts cut{i} {{ type filter hook input priority 0; }}\n"
                for i in range(n)
            )
        )
        super().__init__(binary, base, n, **options)

    def start(self, i: int) -> None:
        ports = {"listen": 0, "peer-listen": 10, "sentinel-listen": 20, "cluster-listen": 30, "http-listen": 40}
        command = [
            self.bin,
            "node",
            "--name",
            f"n{i}",
            "--dir",
            f"{self.dir}/n{i}",
            "--coordinator",
            self.coordinator,
            "--threads",
            str(self.threads),
            "--replay-threads",
            "1",
            "--memory",
            self.memory,
            *self.extra,
        ]
        command += [f"--{name}=127.0.0.1:{self.base + offset + i}" for name, offset in ports.items()]
        with open(f"{self.dir}/n{i}.log", "ab") as log:
            self.p[i] = subprocess.Popen(command, stdout=log, stderr=log, group=4000 + i)

    def cut(self, i: int) -> None:
        """Node i loses the other nodes and etcd, and keeps its clients."""
        peer = self.base + 10 + i
        nft(
            "".join(
                f"add rule inet cuts cut{i} {match} drop\n"
                for match in (f"ct mark {i + 1}", f"tcp dport {peer}", f"tcp sport {peer}")
            )
        )

    def heal(self, i: int) -> None:
        nft(f"flush chain inet cuts cut{i}\n")

    def write_elsewhere(self, old: int, *command: Any) -> int:
        """Has a primary other than `old` acknowledge a write, and returns that node."""
        for _ in range(200):
            for i in set(range(self.n)) - {old}:
                if not isinstance(self.conn(i)(*command), Err):
                    return i
            time.sleep(0.1)
        no_scene("no other node became the primary")


class Push(list[Any]):
    pass


class Resp3:
    """A connection in RESP3. The pushes that it has met are in `pushes`."""

    def __init__(self, port: int, timeout: float = 20) -> None:
        self.socket = socket.create_connection(("127.0.0.1", port), timeout)
        self.socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        self.buffer = bytearray()
        self.pushes: list[Any] = []
        self("HELLO", 3)

    def _fill(self) -> None:
        data = self.socket.recv(1 << 16)
        if not data:
            raise ConnectionError("closed")
        self.buffer += data

    def _take(self, length: int) -> bytes:
        while len(self.buffer) < length + 2:
            self._fill()
        data = bytes(self.buffer[:length])
        del self.buffer[: length + 2]
        return data

    def read(self) -> Any:
        while (end := self.buffer.find(b"\r\n")) < 0:
            self._fill()
        line = self._take(end)
        kind, rest = line[:1], line[1:]
        if kind == b"_":
            return None
        if kind in b"+,-":
            return (Err if kind == b"-" else str)(rest.decode())
        if kind == b":":
            return int(rest)
        if kind in b"$=":
            return self._take(int(rest))
        items = [self.read() for _ in range(int(rest) * (2 if kind == b"%" else 1))]
        return Push(items) if kind == b">" else items

    def reply(self) -> Any:
        while isinstance(reply := self.read(), Push):
            self.pushes.append(reply)
        return reply

    def __call__(self, *command: Any) -> Any:
        self.socket.sendall(enc(command))
        return self.reply()

    def listen(self, seconds: float) -> None:
        """Takes pushes for so long. It raises `ConnectionError` if the connection closes."""
        end = time.monotonic() + seconds
        while self.buffer or select.select([self.socket], [], [], max(0, end - time.monotonic()))[0]:
            self.pushes.append(self.read())
