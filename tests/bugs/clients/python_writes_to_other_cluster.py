# case: B513 mended
"""The Python package moves to another cluster that has taken over a dead member's address, and writes there.

A member dies, and a node of another cluster, with its own `--sentinel-name`, gets its address, as
happens with pods. The package has been using the first cluster all along. At the next switchover it
asks that address who the primary is, takes whatever master name it is given, and from then on has its
writes acknowledged by the other cluster, and reads that one's data. A stock Sentinel client would pass
over that node, since it has no master of its name. In the control nobody takes the address.
"""

import socket
import subprocess
import sys
import time
from pathlib import Path

import abreast
import commands_rig as rig
from cluster import Cluster


class Staging(Cluster):
    """Its node 0 listens for clients on `port`."""

    def __init__(self, port: int) -> None:
        self.port = port
        super().__init__(sys.argv[1], 7500)

    def start(self, i: int) -> None:
        command = [self.bin, "node", f"--name=n{i}", f"--dir={self.dir}/n{i}", f"--coordinator={self.url}"]
        command += [f"--listen=127.0.0.1:{self.base + i if i else self.port}", "--sentinel-name=staging"]
        command += [f"--peer-listen=127.0.0.1:{self.base + 10 + i}", "--threads=2", "--memory=64MiB"]
        with Path(self.dir, f"n{i}.log").open("ab") as log:
            self.p[i] = subprocess.Popen(command, stdout=log, stderr=log)


def is_serving(port: int) -> bool:
    try:
        with socket.create_connection(("127.0.0.1", port), 1) as connection:
            connection.sendall(b"EXISTS album\r\n")
            return connection.recv(99) == b":0\r\n"
    except OSError:
        return False


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    dead, other = (primary + 1) % 3, (primary + 2) % 3
    cluster = abreast.Cluster([f"127.0.0.1:{nodes.base + i}" for i in (primary, dead, other)])
    cluster.session().set("album", "first")
    nodes.kill(dead)
    staging = Staging(7500 if rig.IS_CONTROL else nodes.base + dead)
    deadline = time.monotonic() + 30
    while not is_serving(staging.port):
        assert time.monotonic() < deadline, "the other cluster did not start"
        time.sleep(0.1)
    time.sleep(3)
    assert cluster.session().block().get("album").execute(on_primary=True).value == [b"first"]
    code, text = nodes.cli("switchover", primary)
    assert code == 0, text
    cluster.session().set("album", "second")
    own, foreign = nodes.conn(other)("GET", "album"), staging.conn(1)
    time.sleep(0.5)
    return own != b"second", (
        f"SET album second was acknowledged; its own cluster has {own!r}, and the other has {foreign('GET', 'album')!r}"
    )


rig.run(scene)
