# case: B430 mended
"""A consumer of CHANGES that has fallen behind is refused for ever, if `--max-cpu-ms` has been lowered.

The nodes run with `--max-cpu-ms 100`. A consumer follows `album:*`. While it is away, others make twelve million small
writes to other keys, and one album changes. Each CHANGES now tries to read all of that log (up to 256 MiB) before it
answers, passes the limit, and gets `-ERR too much work for one request`, with no position. COUNT does not help, since
it counts only listed records. So the same request fails on every node, every time.

usage: script ABREAST [control]      `control` leaves `--max-cpu-ms` at its default.
"""

import sys
import traceback

from cluster import Cluster, Conn, Err

REQUESTS, KEYS_A_REQUEST, PIPELINE = 600_000, 20, 500


def reaches_album(consumer: Conn, position: int) -> bool:
    refusals = 0
    for _ in range(10_000):
        reply = consumer("CHANGES", position, "COUNT", 1, "MATCH", "album:*")
        if isinstance(reply, Err):
            assert reply.startswith("ERR too much work"), reply
            refusals += 1
            if refusals == 5:
                print(f"refused five times, at position {position}: {reply}")
                return False
        elif reply[1]:
            return bool(reply[1][0][1] == [b"album:7"])
        else:
            position = reply[0]
    return False


def main() -> int:
    extra = [] if "control" in sys.argv[2:] else ["--max-cpu-ms", "100"]
    cluster = Cluster(sys.argv[1], 24600, n=2, extra=extra)
    writer = cluster.conn(cluster.ready())
    start = writer("CHANGES", "$")[0]
    views = ["MSET", *(word for key in range(KEYS_A_REQUEST) for word in (f"views:{key}", 1))]
    for done in range(0, REQUESTS, PIPELINE):
        writer.pipe([[*views[:-1], done + i] for i in range(PIPELINE)])
    end = writer("AT", 0, 0, "SET", "album:7", "Summer")[0]
    reached = []
    for node in range(cluster.n):
        consumer = cluster.conn(node)
        assert consumer("AT", end, 10_000, "GET", "album:7")[1] == b"Summer"
        reached.append(reaches_album(consumer, start))
    print(f"the consumer reached the album's change, on each node: {reached}")
    return 0 if all(reached) else 1


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception:
        traceback.print_exc()
        sys.exit(2)
