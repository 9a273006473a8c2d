"""What the scripts about storage share: a cluster on a real disk, and ways to fill and watch it."""

import atexit
import os
import random
import shutil
import subprocess
import tempfile
import time
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

from cluster import Conn, Err
from scenes import NoScene as NoScene
from scenes import main
from shim import Shim

run = main


def need(condition: object, what: str) -> None:
    if not condition:
        raise NoScene(what)


def wait_for(condition: Callable[..., Any], seconds: float) -> Any:
    end = time.time() + seconds
    while not (outcome := condition()) and time.time() < end:
        time.sleep(0.1)
    return outcome


class Cluster:
    """Nodes n0, n1, ... in a temporary folder. The first begins as primary."""

    def __init__(
        self,
        binary: str,
        count: int = 3,
        options: Sequence[str] = ("--memory", "32MiB"),
        threads: int = 2,
        open_files: int | None = None,
    ) -> None:
        self.binary, self.count, self.options, self.open_files = (
            binary,
            count,
            ["--threads", str(threads), *options],
            open_files,
        )
        self.root = tempfile.mkdtemp(prefix="storage-")
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.coordinator = f"file://{self.root}/coordinator"
        self.folders = [f"{self.root}/n{i}" for i in range(count)]
        atexit.register(self.close)
        members = ",".join(f"n{i}=127.0.0.1:{7100 + i}" for i in range(count))
        subprocess.run(
            [binary, "init", "--coordinator", self.coordinator, "--members", members], check=True, capture_output=True
        )

    def start(self, i: int, **environment: Any) -> None:
        words = [self.binary, "node", "--name", f"n{i}", "--dir", self.folders[i], "--coordinator", self.coordinator]
        words += ["--listen", f"127.0.0.1:{7000 + i}", "--peer-listen", f"127.0.0.1:{7100 + i}", *self.options]
        if self.open_files:
            words = ["sh", "-c", f'ulimit -n {self.open_files} && exec "$@"', "sh", *words]
        with open(f"{self.root}/n{i}.log", "ab") as log:
            self.processes[i] = subprocess.Popen(words, stdout=log, stderr=log, env={**os.environ, **environment})

    def start_all(self) -> None:
        for i in range(self.count):
            self.start(i)
        need(self.wait_until_all_serve(30), "the cluster did not start")
        need(wait_for(lambda: self.primary() is not None, 30), "there is no primary")

    def kill(self, i: int) -> None:
        self.processes[i].kill()
        self.processes[i].wait()

    def has_exited(self, i: int) -> bool:
        return self.processes[i].poll() is not None

    def connect(self, i: int, timeout: float = 30) -> Conn:
        return Conn(7000 + i, timeout)

    def ask(self, i: int, *command: Any) -> Any:
        try:
            return self.connect(i, 3)(*command)
        except OSError as error:
            return Err(repr(error))

    def serves(self, i: int) -> bool:
        return not isinstance(self.ask(i, "EXISTS", "probe"), Err)

    def wait_until_all_serve(self, seconds: float) -> Any:
        return wait_for(lambda: all(map(self.serves, range(self.count))), seconds)

    def primary(self) -> Any:
        return next((i for i in range(self.count) if not isinstance(self.ask(i, "DEL", "probe"), Err)), None)

    def command(self, name: str, i: int, *arguments: Any) -> tuple[int, str]:
        words = [self.binary, name, f"127.0.0.1:{7000 + i}", *arguments]
        done = subprocess.run(words, capture_output=True, text=True, timeout=90)
        return done.returncode, (done.stdout + done.stderr).strip()

    def log(self, i: int) -> list[str]:
        with open(f"{self.root}/n{i}.log", errors="replace") as log:
            return log.read().splitlines()

    def fill(self, numbers: Sequence[int], size: int = 1000) -> None:
        """Sets `key:N` to `value(N)` for each of `numbers`."""
        connection = self.connect(self.primary())
        for at in range(0, len(numbers), 200):
            commands = [("SET", f"key:{n}", value(n, size)) for n in numbers[at : at + 200]]
            need(
                wait_for(lambda commands=commands: set(connection.pipe(commands)) == {"OK"}, 30), "writes were refused"
            )

    def close(self) -> None:
        for i in self.processes:
            self.kill(i)
        shutil.rmtree(self.root, ignore_errors=True)


class SlowDisk(Shim):
    """Between `begin` and `end`, the stores of nodes that have loaded it find their disk slow, or full."""

    SOURCE = r"""
    #include <pthread.h>
    #include <stdio.h>

    static int is_slow(int fd) {
        char link[32], path[512] = "";
        if (access(SWITCH, F_OK)) return 0;
        snprintf(link, sizeof link, "/proc/self/fd/%d", fd);
        return readlink(link, path, sizeof path - 1) > 0 && strstr(path, "/store") && on_thread("") && struck();
    }
    int fsync(int fd) { if (is_slow(fd)) usleep(SYNC_MS * 1000); return syscall(SYS_fsync, fd); }
    int fdatasync(int fd) { if (is_slow(fd)) usleep(SYNC_MS * 1000); return syscall(SYS_fdatasync, fd); }
    ssize_t pwrite64(int fd, const void *bytes, size_t size, off64_t at) {
        static pthread_mutex_t disk = PTHREAD_MUTEX_INITIALIZER;
        if (IS_FULL && is_slow(fd)) return errno = ENOSPC, -1;
        if (MS_A_MB && is_slow(fd)) {
            pthread_mutex_lock(&disk);
            usleep(size * MS_A_MB / 1000);
            pthread_mutex_unlock(&disk);
        }
        return syscall(SYS_pwrite64, fd, bytes, size, at);
    }
    """

    def __init__(self, cluster: Cluster, sync_ms: int = 0, ms_a_mb: int = 0, is_full: bool = False) -> None:
        self.switch = Path(cluster.root, "slow")
        super().__init__(self.SOURCE, SWITCH=f'"{self.switch}"', SYNC_MS=sync_ms, MS_A_MB=ms_a_mb, IS_FULL=int(is_full))

    def begin(self) -> None:
        self.switch.touch()

    def end(self) -> None:
        self.switch.unlink()


def value(number: int, size: int = 1000) -> bytes:
    """Bytes that do not compress."""
    return random.Random(number).randbytes(size)
