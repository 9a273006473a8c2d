#!/usr/bin/env python3
"""Times every family of commands on a cluster of two nodes, beside Redis with a replica. Both sync every write.

It prints a line for each case, and then the table of docs/develop/performance.md. Redis's writes are timed twice:
followed by WAIT 1, and without. The first is our durability, since a replica with `appendfsync always` syncs before it
answers.
WAITAOF would flatter us, since it stalls for up to a second. BullMQ never waits, and needs
scripts/install-test-clients.sh. Other options go to `abreast bench commands`. The data is kept in $TMPDIR.
"""

import argparse
import json
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections import defaultdict
from contextlib import ExitStack
from pathlib import Path

ABREAST_PORT, REDIS_PORT = 7000, 6400
LOADS = {"--connections": "1,64,64", "--pipeline": "1,1,16", "--size": "100000", "--millis": "300"}
QUEUES, JOBS_EACH = 8, 20_000
ROOT = Path(__file__).resolve().parents[1]

# By family and by load: each case's rate on Abreast, divided by its rate on Redis.
Ratios = dict[str, dict[str, list[float]]]


class Servers:
    def __init__(self, stack: ExitStack, abreast: str, redis: str, has_tls: bool) -> None:
        self.stack, self.abreast, self.redis = stack, abreast, redis
        self.folder = stack.enter_context(tempfile.TemporaryDirectory())
        self.authority = self.make_certificates() if has_tls else None
        node, server = "--memory 4GiB --threads 4", "--port {port}"
        if self.authority:
            certificate, key = f"{self.folder}/a.pem", f"{self.folder}/a.key"
            node += f" --tls --tls-cert {certificate} --tls-key {key} --tls-ca {self.authority}"
            server = f"--port 0 --tls-port {{port}} --tls-cert-file {certificate} --tls-key-file {key}"
            server += f" --tls-ca-cert-file {self.authority} --tls-replication yes --tls-auth-clients no"
        self.start(abreast, *f"up --dir {self.folder}/nodes --backups 1 -- {node}".split())
        for port, role in ((REDIS_PORT, ""), (REDIS_PORT + 1, f"--replicaof 127.0.0.1 {REDIS_PORT}")):
            os.mkdir(f"{self.folder}/{port}")
            options = f"--bind 127.0.0.1 {server.format(port=port)} --dir {self.folder}/{port} {role}"
            # It never forks, and never drops its replica, which is in its favour.
            options += " --appendonly yes --appendfsync always --auto-aof-rewrite-percentage 0"
            options += " --repl-diskless-sync-delay 0 --client-output-buffer-limit replica 0 0 0"
            self.start(f"{redis}/redis-server", "--save", "", *options.split())
        deadline = time.monotonic() + 60
        while "OK" not in self.ask(ABREAST_PORT, "SET a 1") or "=online" not in self.ask(REDIS_PORT, "INFO"):
            if time.monotonic() > deadline:
                sys.exit("the servers did not start")
            time.sleep(0.1)

    def make_certificates(self) -> str:
        signed = "-CA ca.pem -CAkey ca.key -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:127.0.0.1"
        for name, options in (("ca", ""), ("a", signed)):
            command = f"openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN={name}"
            command += f" -keyout {name}.key -out {name}.pem {options}"
            subprocess.run(command.split(), cwd=self.folder, capture_output=True, check=True)
        return f"{self.folder}/ca.pem"

    def start(self, *command: str) -> None:
        process = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.stack.enter_context(process)
        self.stack.callback(process.terminate)

    def ask(self, port: int, request: str) -> str:
        tls = ["--tls", "--cacert", self.authority] if self.authority else []
        command = [f"{self.redis}/redis-cli", "-p", str(port), *tls, *request.split()]
        return subprocess.run(command, capture_output=True, text=True, check=False).stdout

    def cpu_seconds(self, port: int) -> float:
        pid = self.ask(port, "INFO server").split("process_id:")[1].split()[0]
        fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
        return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")

    def time_commands(self, options: list[str], tables: list[Ratios]) -> None:
        command = [self.abreast, "bench", "commands", f"127.0.0.1:{ABREAST_PORT},127.0.0.1:{REDIS_PORT}", *options]
        command += [f"{name}={value}" for name, value in LOADS.items() if name not in options]
        command += ["--wait=replica,none", "--destructive", "--json"]
        command += ["--tls-ca", self.authority] if self.authority else []
        rows = []
        with subprocess.Popen(command, stdout=subprocess.PIPE, text=True) as bench:
            for line in bench.stdout or ():
                if line.startswith("{"):
                    rows = json.loads(line)["results"]
                else:
                    print(line, end="", flush=True)
        if bench.returncode:
            sys.exit(bench.returncode)
        for row in rows:
            load = f"{row['connections']} x {row['pipeline']}{', TLS' if self.authority else ''}"
            ours, *theirs = row["commands_per_second"]
            for table, rate in zip(tables, theirs, strict=True):
                if rate:
                    table[row["family"]].setdefault(load, []).append(ours / rate)

    def time_bullmq(self, port: int, mode: str) -> tuple[float, float]:
        """Jobs a second, with a process for each queue, and the server's CPU µs for each."""
        env = {"NODE_PATH": str(ROOT / "target/test-clients/node_modules")} | os.environ
        script, jobs = str(ROOT / "scripts/bench-bullmq.js"), QUEUES * JOBS_EACH
        commands = [["node", script, str(port), f"queue{n}", mode, str(JOBS_EACH)] for n in range(QUEUES)]
        clients = [subprocess.Popen(it, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for it in commands]
        assert all(client.stdout and client.stdout.readline() for client in clients)
        cpu, began = self.cpu_seconds(port), time.monotonic()
        assert all(client.stdin and os.write(client.stdin.fileno(), b"\n") for client in clients)
        assert all(client.wait() == 0 for client in clients)
        return jobs / (time.monotonic() - began), (self.cpu_seconds(port) - cpu) / jobs * 1e6


def print_table(title: str, ratios: Ratios) -> None:
    loads = list(dict.fromkeys(load for by_load in ratios.values() for load in by_load))
    print(f"\n{title}: the median ratio, and the least. A load is connections x pipeline.\n")
    print(f"| family | {' | '.join(loads)} |\n|{' --- |' * (len(loads) + 1)}")
    for family, by_load in ratios.items():
        cases = (by_load.get(load) for load in loads)
        cells = (f"{statistics.median(it):.1f}; {min(it):.2f}" if it else "" for it in cases)
        print(f"| {family} | {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, allow_abbrev=False)
    parser.add_argument("abreast", help="the program")
    parser.add_argument("redis", help="a folder with redis-server and redis-cli, of version 7.2 or later")
    parser.add_argument("--parts", default="plain,tls,bullmq", help="default: %(default)s")
    args, options = parser.parse_known_args()
    tables: list[Ratios] = [defaultdict(dict), defaultdict(dict)]
    if not set(args.parts.split(",")) <= {"plain", "tls", "bullmq"}:
        parser.error("the parts are plain, tls and bullmq")
    for part in args.parts.split(","):
        with ExitStack() as stack:
            servers = Servers(stack, args.abreast, args.redis, has_tls=part == "tls")
            print(f"\n{part}:", flush=True)
            if part != "bullmq":
                servers.time_commands(options, tables)
                continue
            for mode in ("add", "work"):
                ours, theirs = (servers.time_bullmq(port, mode) for port in (ABREAST_PORT, REDIS_PORT))
                figures = " and ".join(f"{rate:,.0f} ({cpu:.1f} µs)" for rate, cpu in (ours, theirs))
                print(f"{mode}: {figures} jobs a second, ratio {ours[0] / theirs[0]:.2f}", flush=True)
    if tables[0]:
        print_table("Against Redis at our durability", tables[0])
        print_table("Against Redis that does not wait for its replica", tables[1])


main()
