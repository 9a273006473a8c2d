# case: B585 mended
# case: B585 mended -- roomy
"""A backup that begins its log anew keeps its old, sound store for good, so a copy that fitted no longer does.

n1 was stopped until the primary had trimmed its log past it. Its disk has room for the data with plenty to spare, and
for a copy beside its store if the copy borrows the margins, which it may when the old store is deleted afterwards.
n2 fails, and n1 is started. The copy takes about 10 s, after which writes used to go on. Now n1 begins a new log after
2 s. From then on its store counts as lost, so it is never deleted. Either the copy is refused for good, and n1 never
serves, or it arrives and leaves the disk too full for writes.

With `roomy` there is room for both stores, and the old one must go all the same.
`control` lets the copy arrive before n2 fails.

Promises: P39, P41. Needs root, for unshare -m.
"""

import glob
import os
import shutil
import socket
import subprocess
import sys
import time
from contextlib import suppress
from typing import Any

import layout
from proxy import hang_up, start_proxy
from storage_rig import Cluster, need, run, wait_for


class SlowToN1(Cluster):
    rate = 50e6

    def carry(self, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
                time.sleep(len(data) / self.rate)
        hang_up(source, sink)

    def start(self, i: int, **_: Any) -> None:
        words = [self.binary, "node", "--name", f"n{i}", "--dir", self.folders[i], "--coordinator", self.coordinator]
        words += ["--listen", f"127.0.0.1:{7000 + i}", "--peer-listen", f"127.0.0.1:{7201 if i == 1 else 7100 + i}"]
        with open(f"{self.root}/n{i}.log", "ab") as log:
            self.processes[i] = subprocess.Popen(words + self.options, stdout=log, stderr=log)

    def close(self) -> None:
        subprocess.run(["umount", "-l", *self.folders[:2]], check=False)
        super().close()


def resize(disk: str, mib: int) -> None:
    subprocess.run(["mount", "-o", f"remount,size={mib}m", disk], check=False)


def size_of(*paths: str) -> int:
    return int(subprocess.run(["du", "-scm", *paths], capture_output=True, check=False).stdout.split()[-2])


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = SlowToN1(program)
    start_proxy(7101, 7201, cluster.carry, cluster.carry)
    n0, n1 = cluster.folders[:2]
    for disk in n0, n1:
        os.mkdir(disk)
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", disk], check=True)
    cluster.start_all()
    cluster.fill(range(3000), 100_000)
    cluster.command("verify", 0)
    time.sleep(1)
    cluster.kill(1)
    cluster.fill(range(3000, 3900), 100_000)
    cluster.command("verify", 0)
    # A moment's shortage stands in for the 4 GiB after which the log is trimmed anyway.
    end = time.time() + 15
    while not layout.log_begins_after(n0, 3099):
        need(time.time() < end, "the log was not trimmed")
        resize(n0, (shutil.disk_usage(n0).used >> 20) + 4)
        time.sleep(0.2)
    resize(n0, 3000)
    resize(
        n1, mib := size_of(layout.store(n0), layout.store(n1), layout.log(n1)) + (2000 if "roomy" in sys.argv else 370)
    )
    time.sleep(1)
    need(cluster.primary() == 0, "n0 is not the primary")
    cluster.start(1)
    if is_control:
        need(wait_for(lambda: cluster.serves(1), 40), "no copy came")
    cluster.kill(2)
    time.sleep(1)
    if wait_for(lambda: cluster.serves(1) and cluster.ask(0, "SET", "x", 1) == "OK", 40):
        time.sleep(2)
        if cluster.ask(0, "SET", "x", 2) == "OK":
            if "roomy" in sys.argv:
                need(any("begins a new log" in line for line in cluster.log(1)), "no log was begun anew")
                return bool(kept := glob.glob(f"{n1}/kept/store-*")), f"old stores: {kept}"
            return False, "n1 serves, and writes go on"
    sizes = {name: size_of(f"{n1}/{name}") for name in ("store", "log", "kept")}
    seen = f"SET: {cluster.ask(0, 'SET', 'x', 3)}\nGET on n1: {cluster.ask(1, 'GET', 'x')}"
    return True, f"after 40 s, n1 has {sizes} MiB on a disk of {mib}\n{seen}\n{cluster.command('status', 0)[1]}"


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    run(scene)
