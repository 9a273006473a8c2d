#!/usr/bin/env python3
"""Times blocking pops, databases, notifications and tracking on a cluster of two nodes, and on Redis.

usage: scripts/bench-queues.py ABREAST REDIS_FOLDER [SECONDS [CASE...]]

It is set up as bench-scripts.py is, so Redis syncs every write but does not wait for its replica. For each case
it prints the operations a second, and the primary's CPU time for each. A job is one push and one pop.
"""

import socket
import sys
import threading
from contextlib import ExitStack
from typing import NamedTuple

from beside_redis import PORTS, ask, rate_and_cpu, start, start_both


class Case(NamedTuple):
    # The arguments of redis-benchmark. All of them run at once, and make the same number of requests.
    loads: list[str]
    # What another connection sends first. It then reads and drops whatever comes.
    setup: str = "PING"


KEY, SMALL, LARGE = "key:__rand_int__", "x" * 100, "x" * 65536
TWO_DATABASES = "SET a 1; SELECT 1; SET a 1"
NOTIFY = "CONFIG SET notify-keyspace-events KEA; PSUBSCRIBE __key*"
CASES = {
    "queue-1-1": Case(["-c 1 BRPOP q 0", f"-c 1 LPUSH q {SMALL}"]),
    "queue-16-64": Case(["-c 64 BRPOP q 0", f"-c 16 LPUSH q {SMALL}"]),
    "queue-64-1000": Case(["-c 1000 BRPOP high q low 0", f"-c 64 LPUSH q {SMALL}"]),
    "queue-large": Case(["-c 16 BRPOP q 0", f"-c 8 LPUSH q {LARGE}"]),
    "queue-sorted": Case(["-c 64 BZPOPMIN z 0", "-c 16 EVAL redis.call('zadd','z',0,redis.call('incr','n')) 2 z n"]),
    "set": Case([f"-c 64 -P 16 SET {KEY} {SMALL}"]),
    "set-db1": Case([f"-c 64 -P 16 --dbnum 1 SET {KEY} {SMALL}"], TWO_DATABASES),
    "set-db1-large": Case([f"-c 8 --dbnum 1 SET {KEY} {LARGE}"], TWO_DATABASES),
    "dbsize": Case(["-c 8 DBSIZE"], TWO_DATABASES),
    "flushdb": Case(["-c 1 --dbnum 1 SET a 1", "-c 1 --dbnum 1 FLUSHDB"], TWO_DATABASES),
    "flushdb-script": Case(["-c 1 --dbnum 1 EVAL redis.call('set','a',1);redis.call('flushdb') 0"], TWO_DATABASES),
    "swapdb": Case(["-c 1 SWAPDB 0 1"], TWO_DATABASES),
    "notify": Case([f"-c 64 -P 16 SET {KEY} {SMALL}"], NOTIFY),
    "notify-large": Case([f"-c 8 SET {KEY} {LARGE}"], NOTIFY),
    "broadcast": Case([f"-c 64 -P 16 SET {KEY} {SMALL}"], "HELLO 3; CLIENT TRACKING ON BCAST"),
}


def listen(stack: ExitStack, port: int, setup: str) -> None:
    connection = stack.enter_context(socket.create_connection(("127.0.0.1", port)))
    connection.sendall(f"{setup}; PING ready; ".replace("; ", "\r\n").encode())
    next(line for line in connection.makefile("rb") if b"ready" in line)
    reader = threading.Thread(target=lambda: all(iter(lambda: connection.recv(1 << 20), b"")))
    reader.start()
    stack.callback(reader.join)
    stack.callback(connection.shutdown, socket.SHUT_RD)


def measure(tool: str, port: int, case: Case, seconds: float) -> tuple[float, float]:
    def run(count: int) -> None:
        ask(port, "CONFIG", "SET", "notify-keyspace-events", "")
        with ExitStack() as stack:
            listen(stack, port, case.setup)
            loads = [start(stack, tool, *f"-p {port} -n {count} -r 1000000 {load}".split()) for load in case.loads]
            assert not any(load.wait() for load in loads), "a request got an error"

    return rate_and_cpu(port, 256, seconds, run)


def main() -> None:
    abreast, redis, seconds = sys.argv[1], sys.argv[2], float((sys.argv[3:] or ["3"])[0])
    with ExitStack() as stack:
        start_both(stack, abreast, redis)
        print("| case | Abreast, a second | CPU µs | Redis, a second | CPU µs | ratio |")
        for case in sys.argv[4:] or CASES:
            ours, theirs = (measure(f"{redis}/redis-benchmark", port, CASES[case], seconds) for port in PORTS.values())
            figures = " | ".join(f"{rate:,.0f} | {cpu:,.1f}" for rate, cpu in (ours, theirs))
            print(f"| {case} | {figures} | {ours[0] / theirs[0]:.2f} |", flush=True)


main()
