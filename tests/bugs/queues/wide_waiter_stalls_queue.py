# case: B384 mended
"""After a FLUSHDB of another database, a waiter for many keys stalls its queues: BLPOP times out on a full list.

Scene: three nodes, no faults. A worker waits for 4,000 tenants' lists in database 0, which features.md allows. A cache
in database 9 is flushed once a second. A producer pushes two jobs for the last tenant, and a second worker then asks
for one with `BLPOP list 5`.

Promise: a waiter "is served just after the push" (features.md), and a blocking command waits only for "another client's
write" (limits.md). Redis serves both workers at once.

`control` leaves the flushes out.
"""

import select
import sys
import time
from collections.abc import Callable
from typing import Any

from cluster import Cluster, Conn, enc

LISTS = [f"jobs:{tenant}" for tenant in range(4000)]


def has_reply(conn: Conn, wait: float) -> bool:
    return bool(select.select([conn.s], [], [], wait)[0])


def scene(connect: Callable[..., Conn], is_control: bool) -> tuple[Any, bool, int]:
    """The second worker's reply; and by then, whether the first has one, and how many jobs are left."""
    producer, cache, first, second = connect(), connect(), connect(), connect()

    def flush_cache() -> None:
        if not is_control:
            assert cache.pipe([["SELECT", 9], ["SET", "page", "x"], ["FLUSHDB"]]) == ["OK"] * 3

    producer("SET", "settings", "x")
    first.s.sendall(enc(["BLPOP", *LISTS, 0]))
    time.sleep(1)
    flush_cache()
    assert producer("RPUSH", LISTS[-1], "a", "b") == 2
    second.s.sendall(enc(["BLPOP", LISTS[-1], 5]))
    for _ in range(20):
        if has_reply(second, 1):
            break
        flush_cache()
    return second.read(), has_reply(first, 0.5), producer("LLEN", LISTS[-1])


def main() -> int:
    cluster = Cluster(sys.argv[1], 7600)
    primary = cluster.ready()
    reply, is_first_served, left = scene(lambda: cluster.conn(primary), "control" in sys.argv[2:])
    if reply is None and left:
        print(
            f"BUG: BLPOP timed out after 5 s on a list of {left} jobs (the earlier waiter was served: "
            f"{is_first_served})"
        )
        return 1
    print(f"the second worker got {reply}, and {left} jobs are left")
    return 0


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        print(f"could not set the scene: {error!r}")
        status = 2
    sys.exit(status)
