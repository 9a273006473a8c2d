# case: B380 mended
"""A slow write is refused for the size of data that its own connection has just deleted.

A list has 150 MB. One connection pipelines

    LTRIM big 0 0;  MULTI, COPY big a, COPY big b, DBSIZE, EXEC

while commits take 0.1 s (the backups are paused for that long; a slow disk or link would do). The block should copy one
element twice. It gets `-ERR too much data for one request`, since it ran on the list as it was before the `LTRIM`.

Promise (contract.md): "A connection's commands take effect in the order sent, and it reads its own writes."

`control` waits for the reply to `LTRIM` before it sends the block.
"""

import signal
import sys
import threading

from cluster import Cluster, Err

TRIM = ("LTRIM", "big", 0, 0)
BLOCK = [("MULTI",), ("COPY", "big", "a"), ("COPY", "big", "b"), ("DBSIZE",), ("EXEC",)]


def main() -> int:
    cluster = Cluster(sys.argv[1], 7000, memory="256MiB", oom_mib=2048)
    primary = cluster.ready()
    connection = cluster.conn(primary, 60)
    for _ in range(15):
        connection("RPUSH", "big", *[b"x" * 1_000_000] * 10)
    connection("WAIT", 2, 10_000)
    if connection("LLEN", "big") != 150:
        print("no scene: the list was not written")
        return 2

    def signal_backups(number: int) -> None:
        for node in {0, 1, 2} - {primary}:
            cluster.p[node].send_signal(number)

    signal_backups(signal.SIGSTOP)
    threading.Timer(0.1, signal_backups, [signal.SIGCONT]).start()
    if "control" in sys.argv[2:]:
        replies = [connection(*TRIM), *connection.pipe(BLOCK)]
    else:
        replies = connection.pipe([TRIM, *BLOCK])
    trimmed, result = replies[0], replies[-1]
    print(f"LTRIM to one element: {trimmed}; the block behind it: {result}")
    if trimmed == "OK" and isinstance(result, Err) and result.startswith("ERR"):
        return 1
    return 0 if result == [1, 1, 3] else 2


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"no scene: {error!r}")
        sys.exit(2)
