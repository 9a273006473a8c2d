#!/usr/bin/env python3
"""Measures what clients notice when the primary, or its whole zone, fails under load.

    scripts/bench-failover.py --rate 300000 --memory 1GiB --preload 20000000
    scripts/bench-failover.py --faults kill freeze --rate 50000 --threads 2

Each fault gets a new cluster on this machine, which is preloaded beyond its memory. Unknown
options go to `abreast bench load`, which retries refused writes at once. The exit code is 1 if an
aim is missed: writes resume within 1 s (1.5 s after a silent fault), acknowledgements are fresh
again within 3 s, no surviving node refuses a read, and no answer is wrong.
"""

import argparse
import contextlib
import json
import os
import random
import shlex
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parent.parent
HOST = "127.0.0.1"
FAULTS = ["kill", "freeze", "kill-zone", "freeze-zone"]
# So many fresh seconds in a row count as being fresh again.
FRESH_RUN = 3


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

    def spawn(self, name: str, command: str) -> int:
        with open((self.args.logs or self.folder) / f"{self.name}-{name}.log", "w") as log:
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
            command = shlex.join([args.abreast, "node", "--coordinator", url])
            command += f""" --name n{i} --dir n{i} --zone {zone} --memory {args.memory}
                --listen {HOST}:{args.port + i} --peer-listen {HOST}:{args.port + 100 + i}
                {args.node_options}"""
            self.nodes.append(Server(args.port + i, self.spawn(f"n{i}", command), zone))


def eventually(command: list[str]) -> str:
    for _ in range(50):
        ran = subprocess.run(command, capture_output=True, text=True, check=False)
        if ran.returncode == 0:
            return ran.stdout
        time.sleep(0.2)
    sys.exit(f"{shlex.join(command)} failed: {ran.stderr}")


def ask(connection: socket.socket, request: bytes) -> bytes:
    connection.sendall(request + b"\r\n")
    return connection.recv(4096) or b"-closed"


def ask_anew(node: Server, request: bytes) -> bytes:
    try:
        with socket.create_connection((HOST, node.port), 10) as connection:
            return ask(connection, request)
    except OSError as error:
        return f"-{error}".encode()


def refusals_of(node: Server, done: threading.Event) -> list[bytes]:
    """Reads on new connections, which the load does not: it keeps its own open."""
    replies = []
    while not done.wait(0.01):
        replies.append(ask_anew(node, b"EXISTS probe"))
    return [reply for reply in replies if not reply.startswith(b":")]


def strike(victims: list[Server], survivors: list[Server], is_silent: bool) -> float:
    """Returns the seconds until a survivor acknowledges a write."""
    assert ask_anew(victims[0], b"INCR probe").startswith(b":"), "the first node does not lead"
    began = time.monotonic()
    for node in victims:
        os.kill(node.pid, signal.SIGSTOP if is_silent else signal.SIGKILL)
    while time.monotonic() < began + 10:
        if any(ask_anew(node, b"INCR probe").startswith(b":") for node in survivors):
            break
        time.sleep(0.005)
    gap = time.monotonic() - began
    # The load would wait 10 s for what it has sent there, and count that against a later second.
    for node in victims if is_silent else []:
        os.kill(node.pid, signal.SIGKILL)
    return gap


def is_fresh(second: dict[str, Any]) -> bool:
    return bool(second["writes"] > 0 and second["slow_writes"] <= second["writes"] / 100)


def measure(args: argparse.Namespace, load_options: list[str], fault: str) -> bool:
    """Prints what the fault cost, and says whether every aim was met."""
    is_silent, done = fault.startswith("freeze"), threading.Event()
    with Cluster(args, fault) as cluster, ThreadPoolExecutor(32) as pool:
        cluster.start()
        # Nodes poll the coordinator once a second, and the fault should meet any phase of that.
        time.sleep(1 + random.random())
        nodes, primary = cluster.nodes, cluster.nodes[0]
        zone = [server for server in nodes + cluster.etcd if server.zone == primary.zone]
        victims = zone if fault.endswith("zone") else [primary]
        survivors = [node for node in nodes if node not in victims]
        command = [args.abreast, "bench", "load", f"{HOST}:{primary.port}", "--retry", "--json"]
        command += ["--timeline", f"--backups={len(nodes) - 1}", f"--preload={args.preload}"]
        command += [f"--rate={args.rate}", "--warmup=0", f"--seconds={args.before + args.after}"]
        gap, readers, last = None, [], ""
        with subprocess.Popen(command + load_options, stdout=subprocess.PIPE, text=True) as load:
            try:
                for last in load.stdout or []:
                    if args.timeline and not last.startswith("{"):
                        print(last, end="", flush=True)
                    if gap is None and last.split()[:1] == [str(args.before - 1)]:
                        readers = [pool.submit(refusals_of, node, done) for node in survivors]
                        gap = pool.submit(strike, victims, survivors, is_silent)
            finally:
                done.set()
        if gap is None or not last.startswith("{"):
            sys.exit("the load failed")
        refusals = [reply for reader in readers for reply in reader.result()]
        resumed, report = gap.result(), json.loads(last)

    fresh = [is_fresh(second) for second in report["series"]]
    before, after = fresh[: args.before], fresh[args.before :][: args.after]
    runs = (at for at in range(len(after)) if after[at : at + FRESH_RUN] == [True] * FRESH_RUN)
    fresh_after = next(runs, float("inf"))
    refused = sum(report["refused_reads"].get(f"{HOST}:{it.port}", 0) for it in survivors)
    print(
        f"{fault}: writes resumed after {resumed:.2f} s, and were fresh from {fresh_after} s on. "
        f"Fresh seconds: {sum(before)} of {len(before)} before, {sum(after)} of {len(after)} after. "
        f"Reads refused: {refused} on old connections, {len(refusals)} on new ones. "
        f"Wrong answers: {report['wrong_answers']}.",
        *set(refusals),
        flush=True,
    )
    is_quick = resumed <= (1.5 if is_silent else 1) and fresh_after <= 3
    return is_quick and not (refused or refusals or report["wrong_answers"])


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    option = parser.add_argument
    option("--faults", nargs="+", choices=FAULTS, default=FAULTS)
    option("--rate", type=int, default=100_000, help="writes a second")
    option("--memory", default="256MiB", help="of each node")
    option("--preload", type=int, default=5_000_000, help="writes; each takes 200 bytes of memory")
    option("--zones", default="a,a,b,c", help="of each node; the first is the primary")
    option("--etcd", action="store_true", help="use etcd, with its leader in the primary's zone")
    option("--before", type=int, default=10, help="seconds of load before the fault")
    option("--after", type=int, default=15, help="seconds of load after it")
    option("--node-options", default="", help="more for `abreast node`")
    option("--port", type=int, default=17000)
    option("--abreast", default=os.environ.get("ABREAST", f"{ROOT}/target/release/abreast"))
    option("--timeline", action="store_true", help="print the load's line for each second")
    option("--logs", type=Path, help="a folder in which to keep the nodes' logs")
    args, load_options = parser.parse_known_args()
    args.abreast = os.path.abspath(args.abreast)
    outcomes = [measure(args, load_options, fault) for fault in args.faults]
    return 0 if all(outcomes) else 1


if __name__ == "__main__":
    sys.exit(main())
