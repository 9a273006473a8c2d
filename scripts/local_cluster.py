"""A cluster on this machine, for the benchmarks that make its nodes fail."""

import argparse
import contextlib
import json
import os
import shlex
import socket
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
HOST = "127.0.0.1"


def add_options(parser: argparse.ArgumentParser) -> None:
    option = parser.add_argument
    option("--memory", default="256MiB", help="of each node")
    option("--zones", default="a,a,b,c", help="of each node; the first is the primary")
    # Off by default, since it needs etcd installed. Turn it on to count etcd's own election in the loss
    # of a zone. See journal/decisions/switches.md.
    option("--etcd", action="store_true", help="use etcd, with its leader in the primary's zone")
    option("--node-options", default="", help="more for `abreast node`")
    option("--port", type=int, default=17000)
    program = os.environ.get("ABREAST", f"{ROOT}/target/release/abreast")
    option("--abreast", type=os.path.abspath, default=program)
    option("--logs", type=Path, help="a folder in which to keep the nodes' logs")


def add_load_options(parser: argparse.ArgumentParser) -> None:
    """Those, and the options of `Cluster.load`."""
    option = parser.add_argument
    option("--rate", type=int, default=100_000, help="writes a second")
    option("--preload", type=int, default=5_000_000, help="writes; each takes 200 bytes of memory")
    option("--before", type=int, default=10, help="seconds of load before the fault")
    option("--after", type=int, default=15, help="seconds of load after it")
    option("--timeline", action="store_true", help="print the load's line for each second")
    add_options(parser)


@dataclass
class Server:
    """A node, or a member of etcd."""

    port: int
    pid: int
    zone: str


class Cluster(contextlib.ExitStack):
    """Its first node is the primary, and its first member of etcd leads that."""

    def __init__(self, args: argparse.Namespace, name: str) -> None:
        super().__init__()
        self.args, self.name = args, name
        self.folder = Path(self.enter_context(tempfile.TemporaryDirectory(prefix="abreast-")))
        self.nodes: list[Server] = []
        self.etcd: list[Server] = []
        self.commands: dict[str, str] = {}

    def log_of(self, name: str) -> Path:
        return Path(self.args.logs or self.folder) / f"{self.name}-{name}.log"

    def spawn(self, name: str, command: str) -> int:
        mode = "a" if name in self.commands else "w"
        self.commands[name] = command
        with open(self.log_of(name), mode) as log:
            process = subprocess.Popen(shlex.split(command), cwd=self.folder, stderr=log)
        self.enter_context(process)
        self.callback(process.kill)
        return process.pid

    def start_etcd(self, zones: list[str]) -> str:
        ports = {zone: self.args.port + 200 + 2 * i for i, zone in enumerate(dict.fromkeys(zones))}
        everyone = ",".join(f"{zone}=http://{HOST}:{port + 1}" for zone, port in ports.items())
        for zone, port in ports.items():
            client, peer = f"http://{HOST}:{port}", f"http://{HOST}:{port + 1}"
            # The timing is that of deploy/etcd.env.
            command = f"""etcd --name {zone} --initial-cluster {everyone}
                --listen-client-urls {client} --advertise-client-urls {client}
                --listen-peer-urls {peer} --initial-advertise-peer-urls {peer}
                --heartbeat-interval 50 --election-timeout 500"""
            self.etcd.append(Server(port, self.spawn(f"etcd-{zone}", command), zone))
        endpoints = ",".join(f"{HOST}:{port}" for port in ports.values())
        etcdctl = ["etcdctl", "--endpoints", endpoints]
        status = json.loads(eventually([*etcdctl, "endpoint", "status", "-w", "json"]))
        eventually([*etcdctl, "move-leader", f"{status[0]['Status']['header']['member_id']:x}"])
        return f"etcd://{endpoints}/bench"

    def start(self) -> None:
        args, zones = self.args, self.args.zones.split(",")
        url = self.start_etcd(zones) if args.etcd else f"file://{self.folder}/coordinator"
        members = ",".join(f"n{i}={HOST}:{args.port + 100 + i}" for i in range(len(zones)))
        eventually([args.abreast, "init", "--coordinator", url, "--members", members])
        for i, zone in enumerate(zones):
            folder = f"{self.folder}/n{i}"
            command = shlex.join([args.abreast, "node", "--coordinator", url, "--dir", folder])
            command += f""" --name n{i} --zone {zone} --memory {args.memory}
                --listen {HOST}:{args.port + i} --peer-listen {HOST}:{args.port + 100 + i}
                {args.node_options}"""
            self.nodes.append(Server(args.port + i, self.spawn(f"n{i}", command), zone))

    def restart(self, node: Server) -> None:
        """Starts a node that has been killed."""
        name = f"n{self.nodes.index(node)}"
        node.pid = self.spawn(name, self.commands[name])

    def load(self, options: list[str], begin_fault: Callable[[], None]) -> dict[str, Any]:
        """Runs `abreast bench load`, calls `begin_fault` in due time, and returns the report."""
        args, last = self.args, ""
        command = [args.abreast, "bench", "load", f"{HOST}:{self.nodes[0].port}", "--json"]
        command += ["--timeline", f"--preload={args.preload}", f"--rate={args.rate}", "--warmup=0"]
        command += [f"--seconds={args.before + args.after}", *options]
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as load:
            for last in load.stdout or []:
                if args.timeline and not last.startswith("{"):
                    print(last, end="", flush=True)
                if last.split()[:1] == [str(args.before - 1)]:
                    begin_fault()
        if not last.startswith("{"):
            sys.exit("the load failed")
        return dict(json.loads(last))


def is_fresh(second: dict[str, Any]) -> bool:
    return bool(second["writes"] > 0 and second["slow_writes"] <= second["writes"] / 100)


def ask(connection: socket.socket, request: bytes) -> bytes:
    connection.sendall(request + b"\r\n")
    return connection.recv(4096) or b"-closed"


def ask_anew(node: Server, request: bytes) -> bytes:
    try:
        with socket.create_connection((HOST, node.port), 10) as connection:
            return ask(connection, request)
    except OSError as error:
        return f"-{error}".encode()


def eventually(command: list[str]) -> str:
    for _ in range(50):
        ran = subprocess.run(command, capture_output=True, text=True, check=False)
        if ran.returncode == 0:
            return ran.stdout
        time.sleep(0.2)
    sys.exit(f"{shlex.join(command)} failed: {ran.stderr}")
