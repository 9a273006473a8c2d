# case: B385 mended
"""A blocked XREADGROUP is never woken, because its group's name puts it in the queue of a BLPOP.

Scene: three nodes, no faults. An old worker still waits with BLPOP for a key that has since become a stream.
A consumer of that stream's group "list" waits too, and an entry is added. Redis 7.0 and 8 answer it at once.

Promise: Redis's replies (contract.md); a blocking command waits only for "another client's write" (limits.md).

`control` gives the group another name.
"""

import select
import sys
import time
from collections.abc import Callable
from typing import Any

from cluster import Cluster, Conn, enc


def begin(conn: Conn, *command: Any) -> Any:
    conn.s.sendall(enc(command))
    time.sleep(0.3)
    return conn


def scene(connect: Callable[..., Conn], is_control: bool) -> bool:
    """Whether the consumer is answered within 5 s of the XADD."""
    producer, group = connect(), "workers" if is_control else "list"
    old_worker = begin(connect(), "BLPOP", "jobs", 0)
    assert producer("XGROUP", "CREATE", "jobs", group, "$", "MKSTREAM") == "OK"
    consumer = begin(connect(), "XREADGROUP", "GROUP", group, "ann", "BLOCK", 0, "STREAMS", "jobs", ">")
    assert producer("XADD", "jobs", "1-1", "photo", 42) == b"1-1"
    is_answered = bool(select.select([consumer.s], [], [], 5)[0])
    old_worker.s.close()
    return is_answered


def main() -> int:
    cluster = Cluster(sys.argv[1], 7600)
    primary = cluster.ready()
    is_answered = scene(lambda: cluster.conn(primary), "control" in sys.argv[2:])
    print("the consumer was answered" if is_answered else "BUG: the consumer is still waiting 5 s after the XADD")
    return 0 if is_answered else 1


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        print(f"could not set the scene: {error!r}")
        status = 2
    sys.exit(status)
