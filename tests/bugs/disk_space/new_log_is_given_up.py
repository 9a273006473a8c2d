# case: B584 mended
# case: B584 mended -- other
# case: B584 mended -- restarted
"""A backup that has begun its log anew throws that log aside when the primary has been down for 5 s, and the
cluster then cannot elect.

n1 was stopped until the others had trimmed their logs past it. n2 fails, and n1 is started. While its copy comes
over a slow link, it begins a new log, and writes are acknowledged by n0 and n1. Then n0 is killed, and started again
10 s later. No disk was harmed. But n1 has "gone back to its own store", set the acknowledged log aside, and counts as
having lost data. So the two never elect a primary, and `status` tells the operator to accept a loss.

`other` starts n2 in place of n0. Its store and n1's new log hold everything, yet they elect nobody either. The script
then accepts the loss, and counts the acknowledged writes that are gone.
`restarted` also kills n1, and starts it at once. As after any restart of all nodes, they should then ask about n2, and
go on at the operator's word. `control` starts the node at once.

Promises: P2, P39, P41. Needs root, for unshare -m.
"""

import os
import re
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
from waits import NOTHING_WAS_PUT_BACK, UNHEARD

WRITES = 200


class SlowToN1(Cluster):
    rate = 4e6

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
        subprocess.run(["umount", "-l", self.folders[0]], check=False)
        super().close()


def leave_n1_behind(program: str) -> SlowToN1:
    cluster = SlowToN1(program)
    start_proxy(7101, 7201, cluster.carry, cluster.carry)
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


def go_on_without_n2(cluster: SlowToN1) -> bool:
    """Whether they ask about it, and take the operator's word."""
    asks = wait_for(lambda: UNHEARD in cluster.command("status", 1)[1], 15)
    return bool(asks) and cluster.command("resume", 1, NOTHING_WAS_PUT_BACK)[0] == 0


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = leave_n1_behind(program)
    cluster.kill(2)
    cluster.start(1)
    # An older release takes no writes here, which is not this script's concern.
    takes_writes = wait_for(lambda: cluster.ask(0, "SET", "x", 1) == "OK", 12)
    saved = [f"new:{n}" for n in range(WRITES) if takes_writes and cluster.ask(0, "SET", f"new:{n}", 1) == "OK"]
    cluster.kill(0)
    need(not any("installing" in line for line in cluster.log(1)), "the copy came too soon")
    cluster.rate = 1e9
    if "restarted" in sys.argv[2:]:
        cluster.kill(1)
        cluster.start(1)
    time.sleep(0 if is_control else 10)
    cluster.start(back := 2 if "other" in sys.argv[2:] else 0)

    def writer() -> list[int]:
        return [i for i in (back, 1) if cluster.ask(i, "SET", "x", 2) == "OK"]

    if "restarted" in sys.argv[2:] and not go_on_without_n2(cluster):
        return True, f"they did not ask about n2, or did not take the word:\n{cluster.command('status', 1)[1]}"
    seen = "writes went on"
    if is_stuck := not wait_for(writer, 25):
        status = cluster.command("status", back)[1]
        seen = f"no primary, 25 s after n{back} was started:\n{status}\n"
        if after := re.search(r"--after (\d+)", cluster.command("accept-loss", back)[1]):
            seen += f"accept-loss exited with {cluster.command('accept-loss', back, '--yes', '--after', after[1])[0]}"
    if not (found := wait_for(writer, 15)):
        return True, seen
    lost = sum(cluster.ask(found[0], "GET", key) is None for key in saved)
    return is_stuck or lost > 0, f"{seen}; {lost} of {len(saved)} acknowledged writes are gone"


if __name__ == "__main__":
    if "OWN_MOUNTS" not in os.environ:
        os.execvpe("unshare", ["unshare", "-m", sys.executable, *sys.argv], {**os.environ, "OWN_MOUNTS": "1"})
    run(scene)
