"""Makes a value go wrong in a running node. It needs the right to write /proc/PID/mem."""

import contextlib
import json
import os
import shutil
import time
from collections.abc import Callable
from pathlib import Path

import layout
from cluster import Cluster
from rewind import stop, wait_for_sync_set
from waits import go_on_without_the_others

RIGHT, WRONG = b"1000000007654321", b"9000000007654321"
HASH_SECRET = "8-2-3"


def flip(pid: int, right: bytes = RIGHT, wrong: bytes = WRONG) -> None:
    """Replaces every copy of `right` in the process's memory, as bad memory or a bug might. There must be one."""
    found = 0
    with open(f"/proc/{pid}/mem", "r+b", 0) as memory:
        for line in Path(f"/proc/{pid}/maps").read_text().splitlines():
            span, mode = line.split()[:2]
            start, end = (int(it, 16) for it in span.split("-"))
            if mode.startswith("rw") and "/" not in line:
                with contextlib.suppress(OSError):  # It may have been unmapped since.
                    # A small node uses only the start of its allocator's arena.
                    data, at = os.pread(memory.fileno(), min(end - start, 256 << 20), start), -1
                    while (at := data.find(right, at + 1)) >= 0:
                        # The node may have used that place again since the scan read it.
                        if os.pread(memory.fileno(), len(right), start + at) == right:
                            found += os.pwrite(memory.fileno(), wrong, start + at) > 0
    assert found, "the value is not in the node's memory"


class ScrubbedLast(Cluster):
    """A cluster whose scrub comes to the key `balance` last.

    Each election brings a slice of the scrub. With a random hash secret, one of those would now and then
    have the key, and find the wrong value too early.
    """

    def start(self, node: int) -> None:
        if not self.p:
            value = Path(f"{self.dir}/coord/1")
            value.write_text(json.dumps({**json.loads(value.read_text()), "hash_secret": HASH_SECRET}))
        Cluster.start(self, node)


def info(cl: Cluster, node: int, field: str) -> int:
    return int(cl.conn(node)("INFO", "replication", "persistence").split(f"{field}:".encode())[1].split()[0])


def readable(cl: Cluster, node: int) -> int:
    return info(cl, node, "readable_position")


def wait_until(holds: Callable[[], bool]) -> None:
    end = time.monotonic() + 60
    while not holds():
        assert time.monotonic() < end, "it never happened"
        time.sleep(0.05)


def plant_values(cl: Cluster, primary: int, wrong: dict[int, bytes]) -> None:
    """Gives some nodes a `wrong` value at rest that no digest has shown, and restarts all that run.

    The value is changed in their memory, and what the nodes conclude from the next checkpoint is deleted.
    A node that has a kept store does not rebuild itself meanwhile.
    """
    nodes = [i for i in range(cl.n) if cl.alive(i)]
    assert cl.conn(primary)("SET", "balance", RIGHT) == "OK"
    assert b"balance" in cl.conn(primary)("KEYS", "*")[-8:], "the scrub would come to it too early"
    written = readable(cl, primary)
    wait_until(lambda: all(readable(cl, i) >= written for i in nodes))
    for i, value in wrong.items():
        os.makedirs(f"{cl.dir}/n{i}/kept/store-earlier")
        flip(cl.p[i].pid, RIGHT, value)
    assert cl.cli("verify", primary)[0] != 0
    position = max(readable(cl, i) for i in nodes)
    wait_until(lambda: all(info(cl, i, "checkpoints_due") == 0 for i in nodes))
    stop(cl, *nodes)
    for i in nodes:
        shutil.rmtree(f"{cl.dir}/n{i}/kept", ignore_errors=True)
        Path(layout.health(f"{cl.dir}/n{i}")).unlink(missing_ok=True)
        Path(layout.digests(f"{cl.dir}/n{i}")).write_text(f'{{"overruled": {position}}}')
        cl.start(i)
    if len(nodes) < cl.n:
        go_on_without_the_others(cl, nodes[0])
    cl.ready()


def plant(cl: Cluster) -> None:
    """Leaves n0 leading, with a wrong value at rest that no digest has shown, and every node serving."""
    plant_values(cl, 0, {0: WRONG})
    wait_until(lambda: bool(cl.cli("switchover", 0, "--to", "n0")[0] == 0))
    wait_for_sync_set(cl, *range(cl.n))
    expected = [WRONG] + [RIGHT] * (cl.n - 1)
    wait_until(lambda: [cl.conn(i)("GET", "balance") for i in range(cl.n)] == expected)
    # Nothing shows that the nodes have heard each other's digests of the election's slice.
    time.sleep(1)
