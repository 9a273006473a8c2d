# case: B310 mended
"""A waiter whose two keys are filled together is served from the second, and the first keeps its element.

Scene: three nodes, no faults. One worker waits with `BLPOP urgent 0`, and a second with `BLPOP urgent bulk 0`.
One transaction pushes a job to `bulk` and two jobs to `urgent`, which is one for each worker.

Promise (features.md): "If several of a client's keys are filled together, it is served from the one that it named
first."

`control` leaves the first worker out.
"""

import sys
import time
from collections.abc import Callable
from typing import Any

from cluster import Cluster, Conn, enc


def scene(connect: Callable[..., Conn], is_control: bool) -> Any:
    producer, first, second = connect(), connect(), connect()
    if not is_control:
        first.s.sendall(enc(["BLPOP", "urgent", 0]))
        time.sleep(0.3)
    second.s.sendall(enc(["BLPOP", "urgent", "bulk", 0]))
    time.sleep(0.3)
    assert producer.pipe([["MULTI"], ["RPUSH", "bulk", "b1"], ["RPUSH", "urgent", "u1", "u2"], ["EXEC"]])[-1] == [1, 2]
    return second.read(), producer("LRANGE", "urgent", 0, -1)


def main() -> int:
    cluster = Cluster(sys.argv[1], 7600)
    primary = cluster.ready()
    reply, left = scene(lambda: cluster.conn(primary), "control" in sys.argv[2:])
    is_wrong = reply[0] == b"bulk"
    print(f"{'BUG: ' * is_wrong}BLPOP urgent bulk got {reply}, and urgent still has {left}")
    return int(is_wrong)


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        print(f"could not set the scene: {error!r}")
        status = 2
    sys.exit(status)
