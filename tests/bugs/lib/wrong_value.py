"""Makes a value go wrong in a running node. It needs the right to write /proc/PID/mem."""

import contextlib
import os
import shutil
import time
from pathlib import Path

from cluster import Cluster

RIGHT, WRONG = b"1000000007654321", b"9000000007654321"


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
                        found += os.pwrite(memory.fileno(), wrong, start + at) > 0
    assert found, "the value is not in the node's memory"


def readable(cl: Cluster, node: int) -> int:
    return int(cl.conn(node)("INFO", "replication").split(b"readable_position:")[1].split()[0])


def plant(cl: Cluster) -> None:
    """Leaves n0 leading, with a wrong value at rest that no digest has shown.

    The value is changed in its memory, and what the nodes conclude from the next checkpoint is deleted.
    A node that has a kept store does not rebuild itself meanwhile.
    """
    os.makedirs(f"{cl.dir}/n0/kept/store-earlier")
    assert cl.conn(0)("SET", "balance", RIGHT) == "OK"
    time.sleep(0.5)
    flip(cl.p[0].pid)
    assert cl.cli("verify", 0)[0] != 0
    position = max(readable(cl, i) for i in range(cl.n))
    time.sleep(1)
    for i in range(cl.n):
        cl.kill(i)
    shutil.rmtree(f"{cl.dir}/n0/kept")
    for i in range(cl.n):
        Path(f"{cl.dir}/n{i}/store/health.json").unlink(missing_ok=True)
        Path(f"{cl.dir}/n{i}/store/digests.json").write_text(f'{{"overruled": {position}}}')
        cl.start(i)
    assert cl.cli("switchover", cl.ready(), "--to", "n0")[0] == 0
    time.sleep(1)
