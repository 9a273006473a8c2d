"""A cluster, a follower and a restore, for the scripts of tests/bugs. Standard library only."""

import atexit
import datetime
import queue
import shutil
import socket
import subprocess
import tempfile
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any

from cluster import Conn, Err
from scenes import main as main
from scenes import memory_folder

ROOT = memory_folder()
PROCESSES: list[subprocess.Popen[bytes]] = []


class SceneFailed(Exception):
    pass


def spawn(words: Sequence[object], log: str) -> subprocess.Popen[bytes]:
    with open(log, "ab") as out:
        PROCESSES.append(subprocess.Popen([str(word) for word in words], stdout=out, stderr=out))
    return PROCESSES[-1]


@atexit.register
def clean_up() -> None:
    for process in PROCESSES:
        process.kill()
        process.wait()
    shutil.rmtree(ROOT, ignore_errors=True)


def run(*words: Any, timeout: float = 120) -> tuple[int, str]:
    done = subprocess.run([str(word) for word in words], capture_output=True, text=True, timeout=timeout)
    return done.returncode, (done.stdout + done.stderr).strip()


def wait_for(what: str, test: Callable[..., Any], seconds: float = 30) -> Any:
    end = time.time() + seconds
    while time.time() < end:
        try:
            if found := test():
                return found
        except OSError:
            pass
        time.sleep(0.05)
    raise SceneFailed(f"waited in vain for {what}")


def cluster_time(connection: Conn) -> float:
    seconds, micros = connection("TIME")
    return int(seconds) + int(micros) / 1e6


def rfc3339(seconds: float) -> str:
    return datetime.datetime.fromtimestamp(seconds, datetime.timezone.utc).isoformat(timespec="milliseconds")


class Link:
    """A TCP proxy. `delay` is in seconds, each way, and `rate` in bytes a second, each way."""

    def __init__(self, port: int, target: int, delay: float = 0.0, rate: float | None = None) -> None:
        self.target, self.delay, self.rate = target, delay, rate
        self.listener = socket.create_server(("127.0.0.1", port))
        threading.Thread(target=self.accept, daemon=True).start()

    def accept(self) -> None:
        while True:
            near, _ = self.listener.accept()
            try:
                far = socket.create_connection(("127.0.0.1", self.target))
            except OSError:
                near.close()
                continue
            for source, sink in (near, far), (far, near):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                pieces: queue.Queue[tuple[float, bytes]] = queue.Queue(1024)
                threading.Thread(target=self.take, args=(source, pieces), daemon=True).start()
                threading.Thread(target=self.give, args=(sink, pieces), daemon=True).start()

    def take(self, source: socket.socket, pieces: queue.Queue[tuple[float, bytes]]) -> None:
        data = b"?"
        while data:
            try:
                data = source.recv(1 << 16)
            except OSError:
                data = b""
            pieces.put((time.time() + self.delay, data))

    def give(self, sink: socket.socket, pieces: queue.Queue[tuple[float, bytes]]) -> None:
        try:
            while True:
                due, data = pieces.get()
                time.sleep(max(0, due - time.time()) + (len(data) / self.rate if self.rate else 0))
                if not data:
                    break
                sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass


class Cluster:
    """Node i has the client port base + i. With `has_links`, its peers reach it through `links[i]`."""

    def __init__(
        self,
        program: str,
        base: int,
        nodes: int = 3,
        memory: str = "256MiB",
        options: Sequence[str] = (),
        has_links: bool = False,
    ) -> None:
        self.program, self.base, self.nodes, self.memory = program, base, range(nodes), memory
        self.options = list(options)
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.dir = tempfile.mkdtemp(dir=ROOT)
        self.url = f"file://{self.dir}/coordinator"
        self.links = [Link(base + 20 + i, base + 10 + i) for i in self.nodes if has_links]
        self.members = ",".join(f"n{i}=127.0.0.1:{base + (20 if has_links else 10) + i}" for i in self.nodes)

    def create(self, creator: str | None = None) -> "Cluster":
        code, text = run(creator or self.program, "init", "--coordinator", self.url, "--members", self.members)
        if code:
            raise SceneFailed(text)
        return self.start_all()

    def restore(self, archive: str, *options: Any, timeout: float = 120) -> tuple[int, str]:
        place = ["--dir", f"{self.dir}/n0", "--coordinator", self.url, "--members", self.members]
        return run(self.program, "restore", archive, *place, "--memory", self.memory, *options, timeout=timeout)

    def start(self, i: int) -> None:
        words = [self.program, "node", "--name", f"n{i}", "--dir", f"{self.dir}/n{i}", "--coordinator", self.url]
        words += ["--listen", self.address(i), "--peer-listen", f"127.0.0.1:{self.base + 10 + i}"]
        words += ["--threads", "2", "--replay-threads", "2", "--memory", self.memory, *self.options]
        self.processes[i] = spawn(words, f"{self.dir}/n{i}.log")

    def start_all(self, seconds: float = 30) -> "Cluster":
        for i in self.nodes:
            self.start(i)
        return self.wait_until_serving(seconds)

    def wait_until_serving(self, seconds: float = 30) -> "Cluster":
        self.primary(seconds)
        for i in self.nodes:
            wait_for(f"n{i} to serve", lambda i=i: not isinstance(self.connect(i, 1)("EXISTS", "probe"), Err), seconds)
        return self

    def kill(self, i: int) -> None:
        self.processes[i].kill()
        self.processes[i].wait()

    def destroy(self) -> None:
        for i in self.processes:
            self.kill(i)
        shutil.rmtree(self.dir)

    def address(self, i: int) -> str:
        return f"127.0.0.1:{self.base + i}"

    def connect(self, i: int, timeout: float = 20) -> Conn:
        return Conn(self.base + i, timeout)

    def primary(self, seconds: float = 30) -> Any:
        def takes_writes(i: int) -> bool:
            try:
                return not isinstance(self.connect(i, 2)("DEL", "probe"), Err)
            except OSError:
                return False

        return wait_for("a primary", lambda: next(([i] for i in self.nodes if takes_writes(i)), None), seconds)[0]


class Follower:
    def __init__(self, program: str, address: str, folder: str, *options: Any) -> None:
        self.log = tempfile.mkstemp(dir=ROOT)[1]
        self.process = spawn([program, "backup", address, folder, "--follow", *options], self.log)

    def output(self) -> str:
        with open(self.log, errors="replace") as log:
            return log.read().strip()

    def wait_until_following(self, seconds: float = 30) -> "Follower":
        wait_for("the follower", lambda: "Following the log" in self.output(), seconds)
        return self

    def stop(self, seconds: float = 60) -> int:
        self.process.terminate()
        return self.process.wait(seconds)
