#!/usr/bin/env python3
# case: B257 mended -- 3
# case: B257 mended -- 2
"""Every wall clock was a day ahead, and has been set right. Before `abreast reset-clock` is run, one node's
CLOCK_BOOTTIME jumps a day ahead. The others follow it, and keys end a day early (B257).
Should: a key that has an hour to live stays.
usage: jump_while_log_is_ahead.py ABREAST NODES   (exit 1: the bug shows; needs a C compiler, on x86-64)"""

import os
import struct
import sys
import tempfile
import time
from collections.abc import Callable

from monotonic_jump_ends_keys_early import SOURCE

from cluster import Cluster
from rewind import judge, save, served
from shim import Shim

DAY = 86_400
# The shim of that script maps one file, with the jump in milliseconds. Here the wall clock's error follows it.
WALL_TOO = "if (clock == CLOCK_REALTIME) time->tv_sec += jump_ms[1];\n    return result;"


class Clocks:
    """Those of one node."""

    def __init__(self) -> None:
        self.folder = tempfile.TemporaryDirectory()
        self.file = os.open(f"{self.folder.name}/jump", os.O_RDWR | os.O_CREAT)
        self.set(0, 0)
        self.shim = Shim(SOURCE.replace("return result;", WALL_TOO), FOLDER=f'"{self.folder.name}"')

    def set(self, monotonic: int, wall: int) -> None:
        os.pwrite(self.file, struct.pack("qq", monotonic * 1000, wall), 0)


def wait_until(holds: Callable[[], object]) -> None:
    end = time.time() + 60
    while not holds():
        assert time.time() < end
        time.sleep(0.1)


def shows() -> bool:
    clocks = [Clocks() for _ in range(int(sys.argv[2]))]
    for node in clocks:
        node.set(0, DAY)
    cl = Cluster(sys.argv[1], 23760, n=len(clocks))
    for i, node in enumerate(clocks):
        cl.kill(i)
        with node.shim.preloaded():
            cl.start(i)
    cl.ready()
    save(cl, "logged a day ahead")
    for node in clocks:
        node.set(0, 0)
    wait_until(lambda: all("reset-clock" in cl.cli("status", i)[1] for i in range(cl.n)))
    wait_until(lambda: cl.conn(cl.primary())("SET", "session", "kept", "EX", 3600) == "OK")

    def log_time() -> int:
        reply = cl.conn(cl.primary())("TIME")
        return int(reply[0]) if isinstance(reply, list) else 0

    wait_until(lambda: log_time() > time.time() + DAY / 2)
    clocks[(cl.primary() + 1) % cl.n].set(DAY, 0)
    later = time.time() + DAY + 3
    wait_until(lambda: log_time() > later)
    wait_until(lambda: served(cl, key="session") in (b"kept", b"nothing"))
    print("the key is", found := served(cl, key="session"))
    return bool(found == b"nothing")


judge(shows)
