# case: B672 mended
"""A connection whose last write was refused for overload has its next refused at once, however much later.

storage.md: "A write that has been held back for 3 s is refused." The disks' syncs stall under load, until some
of a pool's connections have been refused. The disks recover, and the pool is idle. At the next stall each of those
connections must be held for 3 s again.

usage: old_overload_refuses_at_once.py ABREAST [control]   (control: they write once between the stalls)
"""

import contextlib
import os
import select
import tempfile
import threading
import time
from collections.abc import Iterator

from clocks_rig import wait_until
from cluster import Cluster, Conn, enc
from scenes import NoScene, main
from shim import STALLING_SYNC, Shim


@contextlib.contextmanager
def overload(cluster: Cluster, primary: int, flag: str) -> Iterator[None]:
    writes = [("SET", f"other{n}", os.urandom(100_000)) for n in range(100)]
    loaders = [threading.Thread(target=cluster.conn(primary, 60).pipe, args=[writes], daemon=True) for _ in range(8)]
    os.mkdir(flag)
    for loader in loaders:
        loader.start()
    yield
    os.rmdir(flag)
    for loader in loaders:
        loader.join()


def refusals(pool: list[Conn]) -> dict[Conn, float]:
    """Has them write one after another, over 2 s. Says after how long each was refused, unless it was let in."""
    sent: dict[Conn, float] = {}
    waits: dict[Conn, float] = {}
    for client in pool:
        sent[client] = time.monotonic()
        client.s.sendall(enc(["SET", "key", 1]))
        until = time.monotonic() + (4 if client is pool[-1] else 2 / len(pool))
        while time.monotonic() < until and pool[-1] not in waits:
            ready = select.select([it.s for it in sent if it not in waits], [], [], 0.01)[0]
            for it in sent:
                if it.s in ready and "overloaded" in it.read():
                    waits[it] = round(time.monotonic() - sent[it], 1)
    if not waits:
        raise NoScene("no write was refused")
    return waits


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    with tempfile.TemporaryDirectory() as folder:
        with Shim(STALLING_SYNC, FLAG=f'"{folder}/stall"').preloaded():
            cluster = Cluster(program, 7000)
        primary = cluster.ready()
        with overload(cluster, primary, f"{folder}/stall"):
            pool = list(refusals([cluster.conn(primary) for _ in range(20)]))
        wait_until(lambda: all(it("SET", "key", 1) == "OK" for it in (pool if is_control else [cluster.conn(primary)])))
        time.sleep(1)
        with overload(cluster, primary, f"{folder}/stall"):
            waits = list(refusals(pool).values())
        return min(waits) < 2.9, f"at the second stall they were refused after {waits} s"


main(scene)
