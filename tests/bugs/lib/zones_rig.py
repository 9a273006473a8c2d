"""A cluster in zones, in which each node has a network namespace of its own, so that any link can be cut.

This process's namespace routes between them. It needs root, ip, nft, unshare and nsenter.
"""

import atexit
import json
import shutil
import signal
import socket
import subprocess
import sys
import time
from collections.abc import Callable, Iterable, Mapping, Sequence
from typing import Any

from scenes import NoScene as NoScene
from scenes import main as main
from scenes import memory_folder
from waits import NOTHING_WAS_PUT_BACK

HERE = "10.77.0.1"  # The clients' address, and etcd's.


class Err(str):
    pass


def encode(words: Sequence[object]) -> bytes:
    parts = [w if isinstance(w, bytes) else str(w).encode() for w in words]
    return b"*%d\r\n" % len(words) + b"".join(b"$%d\r\n%s\r\n" % (len(w), w) for w in parts)


class Conn:
    def __init__(self, host: str, timeout: float = 5) -> None:
        self.socket = socket.create_connection((host, 7000), timeout)
        self.socket.setsockopt(6, socket.TCP_NODELAY, 1)
        self.file = self.socket.makefile("rb")

    def read(self) -> Any:
        line = self.file.readline()
        if not line.endswith(b"\r\n"):
            raise ConnectionError("closed")
        kind, rest = line[:1], line[1:-2]
        if kind in b"+-":
            return (str if kind == b"+" else Err)(rest.decode(errors="replace"))
        if kind == b":":
            return int(rest)
        if int(rest) < 0:
            return None
        if kind != b"$":
            return [self.read() for _ in range(int(rest))]
        data = self.file.read(int(rest) + 2)
        if len(data) < int(rest) + 2:
            raise ConnectionError("closed")
        return data[:-2]

    def pipe(self, commands: Sequence[Sequence[object]]) -> Any:
        self.socket.sendall(b"".join(map(encode, commands)))
        return [self.read() for _ in commands]

    def __call__(self, *words: Any) -> Any:
        return self.pipe([words])[0]


def sh(command: str, text: str | None = None) -> None:
    subprocess.run(command, shell=True, check=True, input=text, text=True, capture_output=True)


def wait_for(test: Callable[[], Any], seconds: float, what: str | None = None) -> Any:
    """The first true result of `test`. Without one: None, or NoScene if `what` was needed."""
    end = time.time() + seconds
    while time.time() < end:
        if result := test():
            return result
        time.sleep(0.05)
    if what:
        raise NoScene(f"no {what} within {seconds} s")


class Cluster:
    def __init__(
        self,
        binary: str,
        zones: Mapping[str, str | None],
        etcd: bool = False,
        memory: str = "64MiB",
        extra: Sequence[str] = (),
        creator: str | None = None,
    ) -> None:
        """`zones` gives each member's zone, or None. The first member starts as primary. `creator` runs `init`."""
        self.binary, self.zones, self.memory, self.extra = binary, dict(zones), memory, list(extra)
        self.dir = memory_folder()
        self.nodes: dict[str, subprocess.Popen[bytes]] = {}
        self.machines: dict[str, subprocess.Popen[bytes]] = {}
        self.hosts: dict[str, str] = {}
        self.etcd: Any = None
        atexit.register(self.close)
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        sh(f"ip link set lo up && ip addr replace {HERE}/32 dev lo && echo 1 >/proc/sys/net/ipv4/ip_forward")
        sh("nft -f -", "table ip cuts { chain links { type filter hook forward priority 0; }; }\n")
        self.url = f"etcd://{HERE}:2379/test" if etcd else f"file://{self.dir}/coordinator"
        if etcd:
            self.start_etcd()
        members = ",".join(f"{name}={self.host(name)}:7100" for name in zones)
        init = [creator or binary, "init", "--coordinator", self.url, "--members", members]
        wait_for(lambda: subprocess.run(init, capture_output=True, timeout=60).returncode == 0, 20, "init")
        for name in zones:
            self.start(name)

    def host(self, name: str) -> str:
        """The address of the member's machine, which is made at first use."""
        if name not in self.hosts:
            n = len(self.hosts) + 1
            holder = subprocess.Popen(["unshare", "-n", "sh", "-c", "echo; exec cat"], stdin=-1, stdout=-1)
            assert holder.stdout
            holder.stdout.readline()
            self.machines[name], self.hosts[name] = holder, f"10.77.{n}.2"
            sh(f"ip link add v{n} type veth peer name eth0 netns {holder.pid}")
            sh(f"ip addr add 10.77.{n}.1/24 dev v{n} && ip link set v{n} up")
            inside = f"link set lo up\naddr add 10.77.{n}.2/24 dev eth0\nlink set eth0 up\n"
            inside += f"route add default via 10.77.{n}.1\n"
            sh(f"nsenter -t {holder.pid} -n ip -batch -", inside)
        return self.hosts[name]

    def spawn(self, name: str, command: list[str]) -> subprocess.Popen[bytes]:
        with open(f"{self.dir}/{name}.log", "ab") as log:
            return subprocess.Popen(command, stdout=log, stderr=log)

    def start_etcd(self) -> None:
        clients = f"http://{HERE}:2379"
        options = ["--listen-client-urls", clients, "--advertise-client-urls", clients]
        options += ["--heartbeat-interval", "50", "--election-timeout", "500"]
        self.etcd = self.spawn("etcd", ["etcd", "--data-dir", f"{self.dir}/etcd", *options])

    def start(self, name: str) -> None:
        host, zone = self.host(name), self.zones[name]
        command = ["nsenter", "-t", str(self.machines[name].pid), "-n", self.binary, "node", "--name", name]
        command += ["--dir", f"{self.dir}/{name}", "--coordinator", self.url, "--insecure"]
        command += ["--listen", f"{host}:7000", "--peer-listen", f"{host}:7100", "--memory", self.memory]
        command += ["--threads", "2", "--replay-threads", "2", *self.extra, *(["--zone", zone] if zone else [])]
        self.nodes[name] = self.spawn(name, command)

    def alive(self, name: str) -> bool:
        return name in self.nodes and self.nodes[name].poll() is None

    def kill(self, *names: Any, how: int = signal.SIGKILL) -> None:
        for name in names:
            self.nodes[name].send_signal(how)
        for name in names:
            self.nodes[name].wait()

    def wipe(self, name: str) -> None:
        shutil.rmtree(f"{self.dir}/{name}", ignore_errors=True)

    def rule(self, sender: str, receiver: str, action: str = "drop") -> None:
        sh("nft -f -", f"add rule ip cuts links ip saddr {self.host(sender)} ip daddr {self.host(receiver)} {action}\n")

    def cut(self, some: Iterable[str], others: Iterable[str]) -> None:
        """Drops all packets between the two groups, at one moment."""
        some, others = ("{" + ",".join(map(self.host, group)) + "}" for group in (some, others))
        rule = "add rule ip cuts links ip saddr %s ip daddr %s drop\n"
        sh("nft -f -", rule % (some, others) + rule % (others, some))

    def heal(self) -> None:
        sh("nft flush table ip cuts")

    def conn(self, name: str, timeout: float = 5) -> Conn:
        return Conn(self.host(name), timeout)

    def ask(self, name: str, *words: Any, timeout: float = 0.5) -> Any:
        try:
            return self.conn(name, timeout)(*words)
        except OSError as error:
            return Err(f"no answer: {error}")

    def primary(self, among: Iterable[str] | None = None) -> Any:
        """The node that acknowledges a write now, if any."""
        names = [name for name in among or list(self.nodes) if self.alive(name)]
        return next((name for name in names if self.ask(name, "SET", "probe", 1) == "OK"), None)

    def run(self, *words: Any, timeout: float = 60) -> tuple[int, str]:
        try:
            done = subprocess.run([self.binary, *words], capture_output=True, text=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return 124, "timed out"
        return done.returncode, (done.stdout + done.stderr).strip()

    def cli(self, command: str, name: str, *words: Any, timeout: float = 60) -> tuple[int, str]:
        return self.run(*command.split(), f"{self.host(name)}:7000", *words, timeout=timeout)

    def status(self, name: str) -> str:
        return self.cli("status", name)[1]

    def facts(self, name: str) -> Any:
        try:
            return json.loads(self.cli("status", name, "--json")[1].splitlines()[0])
        except ValueError:
            return {}

    def settled(self) -> Any:
        """The primary, if every running member serves reads and is in the sync set."""
        primary, running = self.primary(), [name for name in self.zones if self.alive(name)]
        if primary and not any(isinstance(self.ask(name, "GET", "probe"), Err) for name in running):
            members = self.facts(primary).get("members", [])
            if {member["name"] for member in members if member["in_sync_set"]} == set(running):
                return primary

    def settle(self, seconds: float = 40) -> Any:
        return wait_for(self.settled, seconds, "healthy cluster")

    def recover(self, name: str, *words: str) -> str:
        """Runs `abreast recover` on the member's folder, once etcd answers, and confirms that no disk was put back."""
        command = "recover", "--coordinator", self.url, "--dir", f"{self.dir}/{name}", NOTHING_WAS_PUT_BACK, *words
        return str(wait_for(lambda: (done := self.run(*command))[0] == 0 and done[1], 30, "recovery"))

    def undo_rollback(self, objector: str) -> Any:
        """Starts a member that knows etcd to be old, and follows the runbook. Gives the primary, if any."""
        self.start(objector)
        if not wait_for(lambda: not self.alive(objector), 30) or "an older state" not in self.log(objector):
            return print(f"{objector} did not object:\n{self.log(objector)}")
        self.recover(objector)

        def primary_of_all() -> Any:
            for name in self.zones:
                if not self.alive(name):
                    self.start(name)
            return wait_for(self.primary, 2)

        return wait_for(primary_of_all, 30) or print(self.status(objector))

    def log(self, name: str, lines: int = 10) -> str:
        with open(f"{self.dir}/{name}.log", errors="replace") as log:
            return "".join(line[:240].rstrip() + "\n" for line in log.readlines()[-lines:])

    def close(self) -> None:
        for process in [*self.nodes.values(), *self.machines.values(), self.etcd]:
            if process:
                process.kill()
                process.wait()
        shutil.rmtree(self.dir, ignore_errors=True)
