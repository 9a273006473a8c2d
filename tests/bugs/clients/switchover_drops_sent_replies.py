# case: B427 mended
"""A graceful switchover destroys replies that a client is still reading, so popped jobs reach nobody.

A worker keeps 100 LPOPs in flight: it reads a job of 16 KiB, works on it for 0.1 s, and sends one more LPOP. It never
stops reading. The operator runs `abreast switchover`. The primary answers all that it has received, which only puts
the replies into its kernel's send buffer, and closes the socket 2 s later. The worker's next request then draws a
reset, and the kernel discards what it had not yet sent. About 70 jobs have left the list, and are never delivered.

usage: script ABREAST [control]      In `control` the worker sends nothing once the switchover has begun.
"""

import contextlib
import socket
import sys
import time
import traceback
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, enc

JOBS, JOB_BYTES, IN_FLIGHT, SECONDS_A_JOB, JOBS_BEFORE_SWITCHOVER = 200, 16 << 10, 100, 0.1, 10


def main() -> int:
    is_control = "control" in sys.argv[2:]
    cluster = Cluster(sys.argv[1], 24100)
    primary = cluster.ready()
    assert cluster.conn(primary)("RPUSH", "jobs", *[b"j" * JOB_BYTES] * JOBS) == JOBS
    worker, pop, taken, switchover = cluster.conn(primary), enc(["LPOP", "jobs"]), 0, None
    # Linux's usual size. Setting it keeps the kernel from enlarging it, which only makes the scene repeatable.
    worker.s.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 64 << 10)
    worker.s.sendall(pop * IN_FLIGHT)
    with ThreadPoolExecutor() as operator, contextlib.suppress(ConnectionError, ValueError):
        while (reply := worker.read()) is not None:
            if isinstance(reply, bytes) and len(reply) == JOB_BYTES:
                taken += 1
                time.sleep(SECONDS_A_JOB)
            if taken == JOBS_BEFORE_SWITCHOVER and switchover is None:
                switchover = operator.submit(cluster.cli, "switchover", primary)
            if switchover is None or not is_control:
                # Even if this fails, the worker reads all that has reached it.
                with contextlib.suppress(ConnectionError):
                    worker.s.sendall(pop)
    assert switchover is not None and switchover.result()[0] == 0
    popped = JOBS - cluster.conn(cluster.ready())("LLEN", "jobs")
    print(f"{popped} jobs left the list, and the worker got {taken}")
    return 0 if popped == taken else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
