"""A cluster as an operator sets it up: every port, and optionally users, TLS and a small disk for each node.

Node i has the ports BASE+i (clients), +10+i (peers), +20+i (HTTP), +30+i (Sentinel) and +40+i (cluster).
Standard library only. Certificates need `openssl`, and small disks need root.
"""

import atexit
import base64
import http.client
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import threading
import time
from collections.abc import Callable, Sequence
from typing import Any, NoReturn

from cluster import Err, enc
from scenes import memory_folder

BASE = 7400


def verdict(code: int, text: str) -> NoReturn:
    print(text, flush=True)
    sys.exit(int(code))


def run(main: Callable[[], object]) -> None:
    """Runs a script's `main`, so that a scene which cannot be set exits with 2."""
    try:
        main()
    except Exception as error:
        verdict(2, f"could not set the scene: {error!r}")


def own_mounts() -> None:
    """Starts the script again in a mount namespace, so that its small disks go with it."""
    if not os.environ.get("RIG_HAS_OWN_MOUNTS"):
        os.environ["RIG_HAS_OWN_MOUNTS"] = "1"
        os.execvp("unshare", ["unshare", "--mount", sys.executable, *sys.argv])


def wait_for(condition: Callable[[], Any], seconds: float, step: float = 0.2) -> Any:
    end = time.time() + seconds
    while True:
        try:
            if result := condition():
                return result
        except OSError:
            pass
        if time.time() > end:
            return None
        time.sleep(step)


class Conn:
    def __init__(
        self, port: int, timeout: float = 20, authority: str | None = None, login: tuple[str, str] | None = None
    ) -> None:
        self.s = socket.create_connection(("127.0.0.1", port), timeout)
        self.s.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        if authority:
            self.s = tls_context(authority).wrap_socket(self.s, server_hostname="127.0.0.1")
        self.f = self.s.makefile("rb")
        if login and (reply := self("AUTH", *login)) != "OK":
            raise ConnectionError(reply)

    def read(self) -> Any:
        line = self.f.readline()
        if not line:
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind in b"+,#":
            return rest.decode(errors="replace")
        if kind == b"-":
            return Err(rest.decode(errors="replace"))
        if kind == b":":
            return int(rest)
        if kind == b"_" or int(rest) < 0:
            return None
        if kind in b"$=":
            return self.f.read(int(rest) + 2)[:-2]
        return [self.read() for _ in range(int(rest) * (2 if kind == b"%" else 1))]

    def send(self, *words: Any) -> None:
        self.s.sendall(enc(words))

    def __call__(self, *words: Any) -> Any:
        self.send(*words)
        return self.read()

    def pipe(self, commands: Sequence[Sequence[object]]) -> Any:
        self.s.sendall(b"".join(map(enc, commands)))
        return [self.read() for _ in commands]

    def close(self) -> None:
        self.f.close()
        self.s.close()


def tls_context(authority: str) -> ssl.SSLContext:
    context = ssl.create_default_context(cafile=authority)
    context.verify_flags &= ~ssl.VERIFY_X509_STRICT
    return context


class Certificates:
    """Makes NAME.pem and NAME.key in a folder, valid from `age` seconds ago for `left` more."""

    YEAR = 365 * 86400

    def __init__(self, folder: str) -> None:
        self.dir = folder
        with open(f"{folder}/openssl.cnf", "w") as file:
            file.write(
                "[ca]\ndefault_ca=own\n[own]\ndatabase=index\nnew_certs_dir=.\nrand_serial=yes\ndefault_md=sha256\n"
                "policy=any\nunique_subject=no\ncopy_extensions=copy\n[any]\ncommonName=supplied\n"
            )
        open(f"{folder}/index", "w").close()

    def authority(self, name: str, age: int = 60, left: int = 10 * YEAR) -> None:
        self._make(name, ["basicConstraints=critical,CA:TRUE"], ["-selfsign", "-keyfile", f"{name}.key"], age, left)

    def issue(self, name: str, authority: str, names: str = "IP:127.0.0.1", age: int = 60, left: int = YEAR) -> None:
        signer = ["-cert", f"{authority}.pem", "-keyfile", f"{authority}.key"]
        self._make(name, ["basicConstraints=CA:FALSE", f"subjectAltName={names}"], signer, age, left)

    def _make(self, name: str, extensions: list[str], signer: list[str], age: int, left: int) -> None:
        def date(offset: Any) -> Any:
            return time.strftime("%Y%m%d%H%M%SZ", time.gmtime(time.time() + offset))

        key = ["-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
        added = [word for extension in extensions for word in ("-addext", extension)]
        for words in (
            ["req", "-new", *key, "-subj", f"/CN={name}", "-keyout", f"{name}.key", "-out", "request", *added],
            [
                "ca",
                "-batch",
                "-notext",
                "-config",
                "openssl.cnf",
                *signer,
                "-in",
                "request",
                "-out",
                f"{name}.pem",
                "-startdate",
                date(-age),
                "-enddate",
                date(left),
            ],
        ):
            subprocess.run(["openssl", *words], cwd=self.dir, check=True, capture_output=True)


class Rig:
    """In `options`, {dir} stands for the rig's folder and {i} for the node's number."""

    def __init__(
        self, binary: str, n: int = 3, memory: str = "64MiB", options: Sequence[str] = (), disk_mib: int | None = None
    ) -> None:
        self.bin, self.n, self.memory, self.options = binary, n, memory, list(options)
        self.dir = memory_folder()
        self.url = f"file://{self.dir}/coord"
        self.p: dict[int, subprocess.Popen[bytes]] = {}
        self.others: list[subprocess.Popen[bytes]] = []
        self.mounts: list[str] = []
        self.peak = [0] * 10
        self.authority: str | None = None
        self.login: tuple[str, str] | None = None
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        if disk_mib:
            for i in range(n):
                self.add_disk(i, disk_mib)
        threading.Thread(target=self._watch_memory, daemon=True).start()

    def add_disk(self, i: int, mib: int) -> None:
        os.makedirs(self.disk(i))
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "tmpfs", self.disk(i)], check=True)
        self.mounts.append(self.disk(i))

    def disk(self, i: int) -> str:
        return f"{self.dir}/disk{i}"

    def folder(self, i: int) -> str:
        return f"{self.disk(i)}/data"

    def resize(self, i: int, mib: int) -> None:
        subprocess.run(["mount", "-o", f"remount,size={mib}m", self.disk(i)], check=True)

    def free_mib(self, i: int) -> int:
        return shutil.disk_usage(self.disk(i)).free >> 20

    def put(self, name: str, text: str) -> None:
        """Renames a file into place."""
        with open(f"{self.dir}/{name}.new", "w") as file:
            file.write(text)
        os.rename(f"{self.dir}/{name}.new", f"{self.dir}/{name}")

    def text(self, name: str) -> str:
        with open(f"{self.dir}/{name}", errors="replace") as file:
            return file.read()

    def up(self, *init_options: Any) -> "Rig":
        members = ",".join(f"n{i}=127.0.0.1:{BASE + 10 + i}" for i in range(self.n))
        init = [self.bin, "init", "--coordinator", self.url, "--members", members, *init_options]
        subprocess.run(init, check=True, capture_output=True)
        for i in range(self.n):
            self.start(i)
        if not wait_for(lambda: all(self.is_ready(i) for i in range(self.n)) and self.in_sync() == self.n, 30):
            raise RuntimeError("the cluster did not start: " + self.log(0))
        return self

    def command(self, i: int) -> list[str]:
        words = [self.bin, "node", "--name", f"n{i}", "--dir", self.folder(i), "--coordinator", self.url]
        for nth, port in enumerate(["listen", "peer-listen", "http-listen", "sentinel-listen", "cluster-listen"]):
            words += [f"--{port}", f"127.0.0.1:{BASE + 10 * nth + i}"]
        words += ["--threads", "2", "--replay-threads", "1", "--memory", self.memory]
        return words + [option.format(dir=self.dir, i=i) for option in self.options]

    def start(self, i: int) -> None:
        os.makedirs(self.disk(i), exist_ok=True)
        with open(f"{self.dir}/n{i}.log", "ab") as log:
            self.p[i] = subprocess.Popen(self.command(i), stdout=log, stderr=log)

    def alive(self, i: int) -> bool:
        return self.p[i].poll() is None

    def kill(self, i: int) -> None:
        self.p[i].kill()
        self.p[i].wait()

    def stop(self, i: int) -> int:
        self.p[i].terminate()
        return self.p[i].wait(30)

    def conn(self, i: int, timeout: float = 20, port: int = 0, login: tuple[str, str] | None = None) -> Conn:
        return Conn(BASE + port + i, timeout, self.authority, login or self.login)

    def http(self, i: int, path: str, login: tuple[str, str] | None = None) -> tuple[int, str]:
        if self.authority:
            link: http.client.HTTPConnection = http.client.HTTPSConnection(
                "127.0.0.1", BASE + 20 + i, timeout=5, context=tls_context(self.authority)
            )
        else:
            link = http.client.HTTPConnection("127.0.0.1", BASE + 20 + i, timeout=5)
        login = login or self.login
        headers = {"Authorization": "Basic " + base64.b64encode(":".join(login).encode()).decode()} if login else {}
        link.request("GET", path, headers=headers)
        answer = link.getresponse()
        return answer.status, answer.read().decode()

    def metrics(self, i: int) -> dict[str, float]:
        lines = [line.rsplit(" ", 1) for line in self.http(i, "/metrics")[1].splitlines() if line[:1] != "#"]
        return {name.removeprefix("abreast_"): float(value) for name, value in lines}

    def passes(self, i: int, path: str) -> bool:
        try:
            return self.http(i, path)[0] == 200
        except OSError:
            return False

    def is_ready(self, i: int) -> bool:
        return self.passes(i, "/ready")

    def primary(self, seconds: float = 20) -> Any:
        found = wait_for(lambda: [i for i in self.p if self.alive(i) and self.passes(i, "/primary")], seconds)
        return found[0] if found else None

    def report(self, i: int) -> Any:
        return json.loads(self.conn(i)("ABREAST", "STATUS"))

    def in_sync(self) -> int:
        primary = self.primary(0)
        return 0 if primary is None else sum(member["in_sync_set"] for member in self.report(primary)["members"])

    def cli(self, command: str, i: int, *arguments: str, timeout: float = 60) -> tuple[int | None, str]:
        """Runs `abreast COMMAND ADDRESS WORDS`. Gives its exit code, or None if it did not end, and its output."""
        words = [self.bin, *command.split(), f"127.0.0.1:{BASE + i}", *arguments]
        words += ["--tls", "--tls-ca", self.authority] if self.authority else []
        words += ["--user", self.login[0]] if self.login else []
        environment = {**os.environ, **({"ABREAST_PASSWORD": self.login[1]} if self.login else {})}
        try:
            ran = subprocess.run(words, capture_output=True, text=True, timeout=timeout, env=environment)
        except subprocess.TimeoutExpired:
            return None, f"no end after {timeout} s"
        return ran.returncode, (ran.stdout + ran.stderr).strip()

    def rss(self, i: int) -> int:
        try:
            with open(f"/proc/{self.p[i].pid}/statm") as file:
                return int(file.read().split()[1]) >> 8
        except (OSError, IndexError):
            return 0

    def _watch_memory(self) -> None:
        """Notes each node's peak in MiB, and ends one that passes 3 GiB, as the kernel would."""
        while True:
            for i in list(self.p):
                self.peak[i] = max(self.peak[i], size := self.rss(i))
                if size > 3072:
                    self.p[i].kill()
            time.sleep(0.02)

    def log(self, i: int, lines: int = 8) -> str:
        return "\n".join(line[:300] for line in self.text(f"n{i}.log").splitlines()[-lines:])

    def close(self) -> None:
        for process in [*self.p.values(), *self.others]:
            process.kill()
            process.wait()
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount], capture_output=True)
        shutil.rmtree(self.dir, ignore_errors=True)
