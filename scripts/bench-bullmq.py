#!/usr/bin/env python3
"""Times BullMQ, with a process for each of eight queues, on a cluster of two nodes and on Redis.

usage: scripts/bench-bullmq.py ABREAST REDIS_FOLDER [ROUNDS]

It needs scripts/install-test-clients.sh. Redis gets a replica, and both sync every write. BullMQ sends no WAITAOF, so
Redis does not wait for its replica, which is in its favour. It prints the jobs a second, and the primary's CPU time
for each job.
"""

import os
import subprocess
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from beside_redis import PORTS, cpu_seconds, start_both

QUEUES, JOBS_EACH = 8, 20_000
CLIENT = Path(__file__).resolve().with_suffix(".js")


def measure(port: int, mode: str) -> tuple[float, float]:
    env = os.environ | {"NODE_PATH": str(CLIENT.parents[1] / "target/test-clients/node_modules")}
    commands = [["node", str(CLIENT), str(port), f"queue{n}", mode, str(JOBS_EACH)] for n in range(QUEUES)]
    clients = [subprocess.Popen(it, env=env, stdin=subprocess.PIPE, stdout=subprocess.PIPE) for it in commands]
    assert all(client.stdout and client.stdout.readline() for client in clients)
    cpu, began, jobs = cpu_seconds(port), time.monotonic(), QUEUES * JOBS_EACH
    assert all(client.stdin and os.write(client.stdin.fileno(), b"\n") for client in clients)
    assert all(client.wait() == 0 for client in clients)
    return jobs / (time.monotonic() - began), (cpu_seconds(port) - cpu) / jobs * 1e6


def main() -> None:
    with ExitStack() as stack:
        start_both(stack, sys.argv[1], sys.argv[2])
        print("| jobs | Abreast, a second | CPU µs | Redis, a second | CPU µs | ratio |")
        for mode in ["add", "work"] * int((sys.argv[3:] or ["2"])[0]):
            ours, theirs = (measure(port, mode) for port in PORTS.values())
            figures = " | ".join(f"{rate:,.0f} | {cpu:,.1f}" for rate, cpu in (ours, theirs))
            print(f"| {mode} | {figures} | {ours[0] / theirs[0]:.2f} |", flush=True)


main()
