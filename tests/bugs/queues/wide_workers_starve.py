# case: B383 mended
"""Four workers that wait for the same many lists almost stop working, where one alone takes each job at once.

Scene: three nodes, no faults and no flushes. Four workers loop on a BLPOP of 4,000 tenants' lists, which features.md
allows. A producer pushes 150 jobs in 8 s, three at a time, and then waits for 5 s.

Promise: a waiter "is served just after the push" (features.md), and a blocking command waits only for "another client's
write" (limits.md).

`control` has one worker.
"""

import random
import sys
import threading
import time
from collections.abc import Callable

from cluster import Cluster, Conn, enc

LISTS = [f"jobs:{tenant}" for tenant in range(4000)]
PUSHES = 50


def scene(connect: Callable[..., Conn], is_control: bool) -> int:
    """How many jobs no worker has got, 5 s after the last push."""
    producer, taken, request, choices = connect(), [], enc(["BLPOP", *LISTS, 0]), random.Random(1)

    def work(conn: Conn) -> None:
        try:
            while True:
                conn.s.sendall(request)
                reply = conn.read()
                if isinstance(reply, list):
                    taken.append(reply)
        except OSError:
            pass

    for _ in range(1 if is_control else 4):
        threading.Thread(target=work, args=[connect()], daemon=True).start()
    time.sleep(1)
    for _ in range(PUSHES):
        assert isinstance(producer("RPUSH", choices.choice(LISTS), "a", "b", "c"), int)
        time.sleep(choices.uniform(0, 0.3))
    time.sleep(5)
    return 3 * PUSHES - len(taken)


def main() -> int:
    cluster = Cluster(sys.argv[1], 7600)
    primary = cluster.ready()
    left = scene(lambda: cluster.conn(primary), "control" in sys.argv[2:])
    print(f"{'BUG: ' * bool(left)}5 s after the last push, {left} of {3 * PUSHES} jobs had reached no waiting worker")
    return int(bool(left))


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        print(f"could not set the scene: {error!r}")
        status = 2
    sys.exit(status)
