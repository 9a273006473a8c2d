#!/usr/bin/env python3
"""Kills the primary under load, and counts the acknowledged jobs that are lost and the locks that are granted twice.

It starts three nodes of Abreast, or of Redis with three Sentinels, on this machine. The application is the same for
both: redis-py in Sentinel mode, with a stream as its job queue and redis-py's own Lock. It exits with 1 if a job was
lost or a lock granted twice. It needs `pip install redis`.
"""

import argparse
import itertools
import os
import signal
import socket
import subprocess
import sys
import tempfile
import time
from collections import Counter
from collections.abc import Callable, Iterator
from concurrent.futures import ProcessPoolExecutor
from contextlib import ExitStack, contextmanager
from multiprocessing import Manager
from pathlib import Path
from threading import Event

from redis import Redis, RedisError, Sentinel
from redis.backoff import NoBackoff
from redis.retry import Retry

HOST, NAME = "127.0.0.1", "mymaster"
NODES, PRODUCERS, WORKERS = 3, 2, 2
# How far above a node's port its Sentinel listens, as in `abreast up`.
SENTINEL_OFFSET = 200
BATCH, PAYLOAD = 50, "x" * 1000


def connect(port: int) -> Redis:
    """A client of whichever node is the primary. It never sends a command again by itself."""
    options = {"socket_timeout": 5, "retry": Retry(NoBackoff(), 0), "decode_responses": True, "protocol": 2}
    sentinels = [(HOST, port + SENTINEL_OFFSET + node) for node in range(NODES)]
    return Sentinel(sentinels, sentinel_kwargs=options, **options).master_for(NAME)


@contextmanager
def surviving_errors() -> Iterator[None]:
    try:
        yield
    except RedisError:
        time.sleep(0.05)


def produce(port: int, stop: Event, name: str) -> list[str]:
    """Adds jobs, and returns those that the server acknowledged."""
    client, numbers, acknowledged = connect(port), itertools.count(), []
    while not stop.is_set():
        jobs, pipeline = [f"{name}:{next(numbers)}" for _ in range(BATCH)], client.pipeline(transaction=False)
        for job in jobs:
            pipeline.xadd("jobs", {"job": job, "payload": PAYLOAD})
        with surviving_errors():
            pipeline.execute()
            acknowledged += jobs
    return acknowledged


def work(port: int, stop: Event, name: str) -> list[str]:
    """Does jobs, and returns them. A job whose delivery broke off is claimed again after two seconds."""
    client, done = connect(port), []
    while not stop.is_set():
        with surviving_errors():
            streams = client.xreadgroup("workers", name, {"jobs": ">"}, count=BATCH, block=100)
            entries = streams[0][1] if streams else client.xautoclaim("jobs", "workers", name, 2000)[1]
            if entries:
                done += [fields["job"] for _, fields in entries]
                ids = [entry_id for entry_id, _ in entries]
                client.pipeline().xack("jobs", "workers", *ids).xdel("jobs", *ids).execute()
    return done


def take_locks(port: int, stop: Event) -> list[str]:
    """Takes one lock after another, each for an hour, releases none, and returns those that it was granted."""
    client, numbers, granted = connect(port), itertools.count(), []
    while not stop.is_set():
        name = f"lock:{next(numbers)}"
        with surviving_errors():
            if client.lock(name, timeout=3600).acquire(blocking=False):
                granted.append(name)
    return granted


def wait_until(what: str, holds: Callable[[], object]) -> None:
    deadline = time.monotonic() + 120
    while time.monotonic() < deadline:
        with surviving_errors():
            if holds():
                return
            time.sleep(0.05)
    raise TimeoutError(f"waited in vain until {what}")


def refuse_ports_in_use(port: int) -> None:
    """Otherwise it would load, and then kill, a server that it has not started."""
    for node, offset in itertools.product(range(NODES), (0, SENTINEL_OFFSET)):
        with socket.socket() as probe:
            if probe.connect_ex((HOST, port + offset + node)) == 0:
                sys.exit(f"port {port + offset + node} is in use: choose others with --port")


def start(stack: ExitStack, *command: object) -> None:
    process = stack.enter_context(subprocess.Popen([str(word) for word in command], stdout=subprocess.DEVNULL))
    stack.callback(process.terminate)


def start_abreast(stack: ExitStack, program: str, folder: Path, port: int) -> None:
    options = f"--port {port} --backups {NODES - 1} -- --sentinel-name {NAME} --memory 512MiB --threads 2"
    start(stack, program, "up", "--dir", folder, *options.split())


def start_redis(stack: ExitStack, program: str, folder: Path, port: int) -> None:
    """With the safest settings that need no change to the application."""
    for node in range(NODES):
        home = folder / str(node)
        home.mkdir()
        options = f"--port {port + node} --appendonly yes --appendfsync always --min-replicas-to-write 1"
        options += " --repl-diskless-sync-delay 0" + (f" --replicaof {HOST} {port}" if node else "")
        start(stack, program, "--bind", HOST, "--dir", home, *options.split())
    wait_until("the replicas connect", lambda: Redis(HOST, port).info()["connected_slaves"] == NODES - 1)
    for node in range(NODES):
        settings = folder / str(node) / "sentinel.conf"
        settings.write_text(
            f"sentinel monitor {NAME} {HOST} {port} 2\n"
            f"sentinel down-after-milliseconds {NAME} 2000\nsentinel failover-timeout {NAME} 10000\n"
        )
        start(stack, program, settings, "--sentinel", "--bind", HOST, "--port", port + SENTINEL_OFFSET + node)


def is_ready(sentinel_port: int) -> bool:
    sentinel = Redis(HOST, sentinel_port, protocol=2)
    others = sentinel.sentinel_slaves(NAME) + sentinel.sentinel_sentinels(NAME)
    return len(others) == 2 * (NODES - 1) and all(other.get("master-link-status", "ok") == "ok" for other in others)


def see_progress(client: Redis) -> None:
    jobs: list[int] = []
    keys: list[int] = []

    def has_grown() -> bool:
        jobs.append(client.xinfo_stream("jobs")["entries-added"])
        keys.append(client.dbsize())
        return jobs[-1] > jobs[0] + 5000 and keys[-1] > keys[0] + 50

    wait_until("jobs are added and locks are taken", has_grown)


def fail_over(port: int, stall_seconds: float) -> float:
    """Kills the primary, and returns the seconds until another takes a write."""
    nodes = [Redis(HOST, port + node).info() for node in range(NODES)]
    (primary,) = (node["process_id"] for node in nodes if node["role"] == "master")
    stalled = [node["process_id"] for node in nodes if node["role"] != "master" and stall_seconds]
    with ExitStack() as stall:
        for replica in stalled:
            os.kill(replica, signal.SIGSTOP)
            stall.callback(os.kill, replica, signal.SIGCONT)
        time.sleep(stall_seconds)
        os.kill(primary, signal.SIGKILL)
    killed, client = time.monotonic(), connect(port)
    wait_until("there is a new primary", lambda: client.info()["process_id"] != primary and client.set("probe", 1))
    return time.monotonic() - killed


def experiment(port: int, stall_seconds: float) -> bool:
    """Prints what happened, and says whether all was well."""
    client = connect(port)
    wait_until("the nodes know each other", lambda: all(is_ready(port + SENTINEL_OFFSET + n) for n in range(NODES)))
    wait_until("the queue exists", lambda: client.exists("jobs") or client.xgroup_create("jobs", "workers", "0", True))
    with Manager() as manager, ProcessPoolExecutor(PRODUCERS + WORKERS + 1) as pool:
        stop_load, stop_work = manager.Event(), manager.Event()
        try:
            producers = [pool.submit(produce, port, stop_load, f"p{n}") for n in range(PRODUCERS)]
            workers = [pool.submit(work, port, stop_work, f"w{n}") for n in range(WORKERS)]
            locker = pool.submit(take_locks, port, stop_load)
            see_progress(client)
            outage = fail_over(port, stall_seconds)
            see_progress(client)
            stop_load.set()
            acknowledged = {job for producer in producers for job in producer.result()}
            wait_until("the queue is empty", lambda: client.xlen("jobs") == 0)
        finally:
            stop_load.set()
            stop_work.set()
    done = Counter(job for worker in workers for job in worker.result())
    lost, held = len(acknowledged - done.keys()), locker.result()
    twice = sum(client.lock(name, timeout=3600).acquire(blocking=False) for name in held)
    print(f"writes resumed after {outage:.1f} s")
    print(f"jobs: {len(acknowledged)} acknowledged, {lost} lost, {done.total() - len(done)} delivered again")
    print(f"locks: {len(held)} granted, {twice} granted twice")
    return not lost and not twice


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("system", choices=["abreast", "redis"])
    parser.add_argument("program", help="the path of abreast or of redis-server")
    parser.add_argument("--port", type=int, default=7000, help="the first node's; it uses some up to 302 higher")
    parser.add_argument("--stall", type=float, default=0, metavar="SECONDS", help="stop the replicas before the kill")
    args = parser.parse_args()
    with ExitStack() as stack:
        folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        refuse_ports_in_use(args.port)
        (start_abreast if args.system == "abreast" else start_redis)(stack, args.program, folder, args.port)
        sys.exit(not experiment(args.port, args.stall))


if __name__ == "__main__":
    main()
