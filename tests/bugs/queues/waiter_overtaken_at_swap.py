# case: B309 mended
"""At a SWAPDB, a BLPOP that has just arrived takes the element from a client that has long been waiting.

Scene: three nodes, no faults. A worker waits with `BLPOP jobs 0` in database 2. Only then do others begin to poll that
list with a short timeout. One job is staged in database 3, and a transaction stores a batch of keys and swaps the two.

Promise (features.md): "Clients that wait for the same key are served in order of arrival. A later blocking command does
not overtake them."

`control` has that transaction MOVE the list instead.
"""

import sys
import threading
import time
from collections.abc import Callable
from typing import Any

from cluster import Cluster, Conn, enc

ROUNDS = 20
BATCH = ["MSET", *(word for n in range(10_000) for word in (f"photo:{n}", "x"))]


def is_overtaken(admin: Conn, first: Conn, latecomers: Any, is_control: bool) -> bool:
    admin("RPUSH", "jobs", "job")
    first.s.sendall(enc(["BLPOP", "jobs", 0]))
    while b"blocked_clients:1" not in admin("INFO", "clients"):
        time.sleep(0.01)
    is_over, taken = threading.Event(), []

    def poll(conn: Conn) -> None:
        while not is_over.is_set():
            if isinstance(conn("BLPOP", "jobs", 0.001), list):
                taken.append(conn)

    pollers = [threading.Thread(target=poll, args=[conn], daemon=True) for conn in latecomers]
    for poller in pollers:
        poller.start()
    hand_over = ["MOVE", "jobs", 2] if is_control else ["SWAPDB", 2, 3]
    assert isinstance(admin.pipe([["MULTI"], BATCH, hand_over, ["EXEC"]])[-1], list)
    is_over.set()
    for poller in pollers:
        poller.join()
    if taken:
        taken[0]("RPUSH", "jobs", "another")
    first.read()
    return bool(taken)


def scene(connect: Callable[..., Conn], is_control: bool) -> int:
    """In how many rounds a latecomer got the job."""
    admin, first, *latecomers = [connect() for _ in range(6)]
    admin("SELECT", 3)
    for conn in (first, *latecomers):
        conn("SELECT", 2)
    return sum(is_overtaken(admin, first, latecomers, is_control) for _ in range(ROUNDS))


def main() -> int:
    cluster = Cluster(sys.argv[1], 7600)
    primary = cluster.ready()
    count = scene(lambda: cluster.conn(primary), "control" in sys.argv[2:])
    print(f"{'BUG: ' * bool(count)}a later BLPOP took the only job in {count} of {ROUNDS} rounds")
    return int(bool(count))


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        print(f"could not set the scene: {error!r}")
        status = 2
    sys.exit(status)
