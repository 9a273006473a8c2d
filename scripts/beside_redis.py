"""A cluster of two nodes, and Redis with a replica, for benchmarks that compare them. Both sync every write."""

import os
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path

PORTS = {"Abreast": 7000, "Redis": 6400}


def ask(port: int, *words: str) -> str:
    return subprocess.run(["redis-cli", "-p", str(port), *words], capture_output=True, text=True, check=False).stdout


def cpu_seconds(port: int) -> float:
    pid = ask(port, "INFO", "server").split("process_id:")[1].split()[0]
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def rate_and_cpu(port: int, count: int, seconds: float, run: Callable[[int], object]) -> tuple[float, float]:
    """Raises `count` until a run lasts long enough. Returns the rate, and the primary's µs of CPU for each."""
    while True:
        ask(port, "FLUSHALL")
        cpu, began = cpu_seconds(port), time.monotonic()
        run(count)
        took = time.monotonic() - began
        if took >= seconds:
            return count / took, (cpu_seconds(port) - cpu) / count * 1e6
        count *= int(min(8, max(2, 1.3 * seconds / took)))


def start(stack: ExitStack, *command: str) -> subprocess.Popen[bytes]:
    process = stack.enter_context(subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
    stack.callback(process.terminate)
    return process


def start_both(stack: ExitStack, abreast: str, redis: str) -> None:
    folder = stack.enter_context(tempfile.TemporaryDirectory())
    start(stack, abreast, "up", "--dir", folder, "--backups", "1", "--", "--memory", "2GiB", "--threads", "4")
    for port, role in ((6400, ""), (6401, "--replicaof 127.0.0.1 6400")):
        os.mkdir(f"{folder}/{port}")
        options = f"--bind 127.0.0.1 --port {port} --dir {folder}/{port} --appendonly yes --appendfsync always"
        quiet = "--auto-aof-rewrite-percentage 0 --repl-diskless-sync-delay 0"
        start(stack, f"{redis}/redis-server", "--save", "", *f"{options} {quiet} {role}".split())
    deadline = time.monotonic() + 60
    while ask(7000, "SET", "a", "1").strip() != "OK" or "state=online" not in ask(6400, "INFO", "replication"):
        if time.monotonic() > deadline:
            sys.exit("the servers did not start")
        time.sleep(0.1)
