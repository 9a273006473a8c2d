# case: B586 mended
"""A backup that begins its log anew often loses the copy that is on its way, which starts again from nothing.

n1 is out of the log's reach, and has received most of its copy over a slow link when n2 fails. It begins a new log, and
"the checkpoint that is on its way goes on as a copy beside the log". But its request for the log usually reaches the
primary before its request for the copy, and ends the transfer. So the cluster has one store, and no backup that serves
reads, for a whole copy's time more. It is a race, so the script tries up to three times.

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
from storage_rig import Cluster, need, run


class SlowToN1(Cluster):
    rate = 4e6

    @classmethod
    def carry(cls, source: socket.socket, sink: socket.socket) -> None:
        with suppress(OSError):
            while data := source.recv(1 << 16):
                sink.sendall(data)
                time.sleep(len(data) / cls.rate)
        hang_up(source, sink)

    def start(self, i: int, **_: Any) -> None:
        words = [self.binary, "node", "--name", f"n{i}", "--dir", self.folders[i], "--coordinator", self.coordinator]
        words += ["--listen", f"127.0.0.1:{7000 + i}", "--peer-listen", f"127.0.0.1:{7201 if i == 1 else 7100 + i}"]
        with open(f"{self.root}/n{i}.log", "ab") as log:
            self.processes[i] = subprocess.Popen(words + self.options, stdout=log, stderr=log)

    def close(self) -> None:
        for i in self.processes:
            self.kill(i)
        subprocess.run(["umount", "-l", self.folders[0]], check=False, capture_output=True)
        super().close()


def leave_n1_behind(program: str) -> SlowToN1:
    cluster = SlowToN1(program)
    os.mkdir(disk := cluster.folders[0])
    subprocess.run(["mount", "-t", "tmpfs", "-o", "size=3g", "tmpfs", disk], check=True)
    cluster.start_all()
    need(cluster.primary() == 0, "n0 is not the primary")
    cluster.fill(range(1000))
    cluster.command("verify", 0)
    cluster.kill(1)
    cluster.fill(range(1000, 8500), 10_000)
    cluster.command("verify", 0)
    # A moment's shortage stands in for the 4 GiB after which the log is trimmed anyway.
    end = time.time() + 15
    while not layout.is_trimmed(disk):
        need(time.time() < end, "the log was not trimmed")
        size = (shutil.disk_usage(disk).used >> 20) + 4
        subprocess.run(["mount", "-o", f"remount,size={size}m", disk], check=False)
        time.sleep(0.2)
    subprocess.run(["mount", "-o", "remount,size=3g", disk], check=True)
    time.sleep(1)
    need(cluster.primary() == 0, "n0 is no longer the primary")
    return cluster


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    start_proxy(7101, 7201, SlowToN1.carry, SlowToN1.carry)
    for _ in range(3):
        cluster = leave_n1_behind(program)
        cluster.start(1)
        time.sleep(4)
        if not is_control:
            cluster.kill(2)
        time.sleep(5)
        begun = [line for line in cluster.log(0) if "sending a checkpoint" in line]
        need(begun, "no copy was sent")
        cluster.close()
        if len(begun) > 1:
            return True, "the copy began again:\n" + "\n".join(begun)
    return False, "each copy went on"


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    run(scene)
