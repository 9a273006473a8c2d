#!/usr/bin/env python3
# case: B85 mended -- stale
# case: B85 mended -- serving
# case: B85 mended -- ordinary
# case: B254 mended -- young
# case: B254 mended -- again
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""A real etcd is restored from a snapshot, with its old addresses and token. Or it only lives its ordinary life.
  stale     The snapshot names an old sync set, one disk is lost, and the two nodes of that set start first (B85).
            Should: they wait and say why. Once every member has started they ask for a confirmation, and lose nothing.
  young     The same, but another user takes 100 leases before the nodes start. Those Raft entries made the restored log
            as long as that of the new etcd had been, so the restore did not show, and a write was lost (B254).
  again     etcd is restored, a snapshot is taken at once, and later that is restored and etcd restarted (B254).
            Should: the nodes notice the second restore too, and go on after a confirmation.
  serving   The nodes keep running, and one is down. Should: the primary goes on in its epoch, and can fail over later.
  ordinary  An etcd of three, busy with another user's writes, is restarted, changes its leader, has a member lag, is
            compacted and defragmented, and has every member replaced. Should: no node takes any of that for a restore.
usage: etcd_is_restored.py ABREAST STORY   (exit 1: the bug shows; needs etcd and etcdctl)"""

import atexit
import base64
import http.client
import json
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable
from typing import Any

from cluster import Cluster
from rewind import judge, save, served, start, stop
from waits import RECOVERED, resumes

CLIENT_PORT, PEER_PORT = 2379, 2479


def wait_until(holds: Callable[[], object]) -> None:
    end = time.time() + 60
    while not holds():
        assert time.time() < end
        time.sleep(0.1)


class Etcd:
    def __init__(self, size: int) -> None:
        self.size, self.dir = size, tempfile.mkdtemp(dir="/dev/shm")
        self.processes: dict[int, subprocess.Popen[bytes]] = {}
        self.endpoints = ",".join(f"127.0.0.1:{CLIENT_PORT + i}" for i in range(size))
        atexit.register(self.close)
        self.start(*range(size))

    def identity(self, i: int) -> list[str]:
        members = ",".join(f"e{n}=http://127.0.0.1:{PEER_PORT + n}" for n in range(self.size))
        own = [
            f"--name=e{i}",
            f"--data-dir={self.dir}/e{i}",
            f"--initial-advertise-peer-urls=http://127.0.0.1:{PEER_PORT + i}",
        ]
        return [*own, f"--initial-cluster={members}"]

    def launch(self, i: int, state: str) -> None:
        client, peer = f"http://127.0.0.1:{CLIENT_PORT + i}", f"http://127.0.0.1:{PEER_PORT + i}"
        urls = [f"--listen-client-urls={client}", f"--advertise-client-urls={client}", f"--listen-peer-urls={peer}"]
        words = ["etcd", *self.identity(i), *urls, f"--initial-cluster-state={state}"]
        self.processes[i] = subprocess.Popen(words, stderr=subprocess.DEVNULL)

    def start(self, *members: int, state: str = "new") -> None:
        def is_healthy() -> bool:
            # One that joins exits if the others have yet to hear of it.
            for i in members:
                if i not in self.processes or self.processes[i].poll() is not None:
                    self.launch(i, state)
            return self.ctl("endpoint", "health") is not None

        wait_until(is_healthy)

    def kill(self, *members: int) -> None:
        for i in members:
            self.processes[i].kill()
            self.processes[i].wait()

    def ctl(self, *words: str) -> str | None:
        done = subprocess.run(
            ["etcdctl", f"--endpoints={self.endpoints}", *words], capture_output=True, text=True, check=False
        )
        return done.stdout if done.returncode == 0 else None

    def do(self, *words: str) -> str:
        """Tries until it succeeds, so it is only for commands that can be repeated."""
        end = time.time() + 60
        while (output := self.ctl(*words)) is None:
            assert time.time() < end, words
            time.sleep(0.1)
        return output

    def change_members(self, i: int, is_member: bool, *words: str) -> None:
        """A change that times out may have taken place, and etcd would refuse to repeat it."""
        url = f"http://127.0.0.1:{PEER_PORT + i}"
        wait_until(lambda: (url in self.do("member", "list")) == is_member or self.ctl("member", *words))

    def status(self, i: int) -> Any:
        return json.loads(self.do("endpoint", "status", "-w", "json"))[i]["Status"]

    def config(self) -> Any:
        return json.loads(self.do("get", "/abreast/test", "--print-value-only"))["config"]

    def snapshot(self) -> None:
        self.do("snapshot", "save", f"{self.dir}/snapshot")

    def restore(self) -> None:
        self.kill(0)
        shutil.rmtree(f"{self.dir}/e0")
        self.do("snapshot", "restore", f"{self.dir}/snapshot", *self.identity(0))
        self.start(0)

    def close(self) -> None:
        self.kill(*self.processes)
        shutil.rmtree(self.dir)


def cluster_on(etcd: Etcd, size: int) -> Cluster:
    cl = Cluster(sys.argv[1], 27120, n=size, url=f"etcd://{etcd.endpoints}/test")
    cl.ready()
    save(cl, "old")
    return cl


def wait_for_sync_set(etcd: Etcd, *nodes: int) -> None:
    wait_until(lambda: etcd.config()["sync_set"] == [f"n{i}" for i in nodes])


def stale(leases: int = 0) -> bool:
    cl = cluster_on(etcd := Etcd(1), 4)
    stop(cl, 2, 3)
    wait_for_sync_set(etcd, 0, 1)
    stop(cl, 1)
    etcd.snapshot()
    start(cl, 2, 3)
    wait_for_sync_set(etcd, 0, 2, 3)
    save(cl, "new")
    stop(cl, 0, 2, 3)
    shutil.rmtree(f"{cl.dir}/n0")
    etcd.restore()
    for _ in range(leases):
        etcd.do("lease", "grant", "3600")
    start(cl, 0, 1)
    print("the first two serve:", early := served(cl, 8))
    print(status := cl.cli("status", 1)[1])
    start(cl, 2, 3)
    is_confirmed = resumes(cl, 1, RECOVERED)
    print("all four serve:", late := served(cl, 30))
    is_explained = "restored from a snapshot" in status and "restored from a snapshot" in cl.log(0, 99) + cl.log(1, 99)
    return bool(early is not None or not is_explained or not is_confirmed or late != b"new")


def again() -> bool:
    cl = cluster_on(etcd := Etcd(1), 3)
    etcd.snapshot()
    stop(cl, 0, 1, 2)
    etcd.restore()
    start(cl, 0, 1, 2)
    assert resumes(cl, 0, RECOVERED)
    cl.ready()
    etcd.snapshot()
    assert cl.cli("switchover", cl.primary())[0] == 0
    save(cl, "new")
    stop(cl, 0, 1, 2)
    etcd.restore()
    for _ in range(12):
        etcd.kill(0)
        etcd.start(0)
    start(cl, 0, 1, 2)
    return bool(not resumes(cl, 0, RECOVERED) or served(cl, 30) != b"new" or not all(map(cl.alive, range(3))))


def serving() -> bool:
    cl = cluster_on(etcd := Etcd(1), 4)
    etcd.snapshot()
    stop(cl, 3)
    # Until then a switchover may choose the node that has gone, or find no backup ready.
    wait_for_sync_set(etcd, 0, 1, 2)
    assert (outcome := cl.cli("switchover", cl.primary()))[0] == 0, outcome
    wait_for_sync_set(etcd, 0, 1, 2)
    save(cl, "new")
    before = etcd.config()
    etcd.restore()
    wait_until(lambda: etcd.config()["version"] >= before["version"] or not all(map(cl.alive, range(3))))
    after = etcd.config()
    if any(after[field] != before[field] for field in ("epoch", "members", "sync_set")):
        return True
    stop(cl, cl.primary())
    return bool(served(cl, 30) != b"new")


def write_as_another_user(port: int) -> None:
    body = json.dumps({"key": base64.b64encode(b"other").decode()})
    while True:
        try:
            connection = http.client.HTTPConnection("127.0.0.1", port, timeout=2)
            while True:
                connection.request("POST", "/v3/kv/put", body)
                connection.getresponse().read()
                time.sleep(0.002)
        except (OSError, http.client.HTTPException):
            time.sleep(0.1)


def ordinary() -> bool:
    cl = cluster_on(etcd := Etcd(3), 3)
    for i in range(3):
        threading.Thread(target=write_as_another_user, args=(CLIENT_PORT + i,), daemon=True).start()

    def restart() -> None:
        etcd.kill(0, 1, 2)
        etcd.start(0, 1, 2)

    def member_id(i: int) -> str:
        return format(etcd.status(i)["header"]["member_id"], "x")

    def lag(i: int) -> None:
        etcd.processes[i].send_signal(signal.SIGSTOP)
        time.sleep(2)
        etcd.processes[i].send_signal(signal.SIGCONT)

    def replace(i: int) -> None:
        leaving = member_id(i)
        etcd.kill(i)
        etcd.change_members(i, False, "remove", leaving)
        shutil.rmtree(f"{etcd.dir}/e{i}")
        etcd.change_members(i, True, "add", f"e{i}", f"--peer-urls=http://127.0.0.1:{PEER_PORT + i}")
        etcd.start(i, state="existing")

    events: list[Callable[[int], object]] = [
        lambda _: restart(),
        lambda i: etcd.do("move-leader", member_id(i)),
        lag,
        lambda i: wait_until(lambda: etcd.ctl("compact", str(etcd.status(i)["header"]["revision"]))),
        lambda _: etcd.do("defrag"),
        replace,
    ]
    for event in events:
        for i in range(3):
            event(i)
            # A start and a failover each ask etcd whether it was restored.
            stop(cl, primary := cl.primary(60))
            start(cl, primary)
            cl.ready(60)
    print("epoch:", epoch := etcd.config()["epoch"])
    return bool(epoch > 1000 or any("restored from" in cl.log(i, 10**6) for i in range(3)) or served(cl) != b"old")


STORIES: dict[str, Callable[[], bool]] = {
    "stale": stale,
    "young": lambda: stale(100),
    "again": again,
    "serving": serving,
    "ordinary": ordinary,
}
judge(STORIES[sys.argv[2]])
