# case: B589 mended
"""A short restart of one backup strands a full one for good: not even FLUSHALL brings it back.

n1 is out of the log's reach, and its disk has no room for a copy. It waits for deletions, with a sound store. n2 is
restarted, which takes 5 s. Meanwhile n1 begins its log anew, and from then on its store counts as lost. So it may take
neither a difference nor a copy that replaces the store. After FLUSHALL it "has no room" even for an empty copy.

Promise: a full backup "comes back by itself once deletions have made the primary's data small enough" (storage.md).
`control` leaves n2 running. Needs root, for unshare -m.
"""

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
    resize(n1, size_of(layout.store(n1)) + 400)
    time.sleep(1)
    need(cluster.primary() == 0, "n0 is not the primary")
    cluster.start(1)
    need(wait_for(lambda: "has no room" in cluster.command("status", 0)[1], 15), "the copy does not wait")
    if not is_control:
        cluster.kill(2)
        time.sleep(5)
        cluster.start(2)
    need(wait_for(lambda: cluster.serves(2) and cluster.ask(0, "FLUSHALL") == "OK", 15), "FLUSHALL was refused")
    cluster.command("verify", 0)
    if wait_for(lambda: cluster.ask(1, "DBSIZE") == 0, 25):
        return False, "n1 is back"
    return True, f"25 s after FLUSHALL:\n{cluster.command('status', 0)[1]}"


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    run(scene)
