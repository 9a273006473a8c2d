# case: B282 mended
"""`WAIT` after the `ONCE` repeat of a script counts a backup that lacks the write.

One of two backups is frozen. A client sends `ONCE c 1 EVAL <INCR>` and loses its connection. As clients.md
advises, it sends the same request on a new connection, and then `WAIT 2` and `WAITAOF 1 2`. Both say 2 at once,
though the frozen backup has not taken the write. After the repeat of a plain `INCR` they rightly say 1.

Promise (clients.md): `WAIT` "waits until that many backups show the write to their readers", and `WAITAOF`
"waits only for their disks".

`control` repeats a plain `INCR` in place of the script.
"""

import sys

from cluster import Cluster
from rewind import freeze

SCRIPT = ("EVAL", "return redis.call('incr', KEYS[1])", 1, "counter")
PLAIN = ("INCR", "counter")


def main() -> int:
    write = ("ONCE", "client", 1, *(PLAIN if "control" in sys.argv[2:] else SCRIPT))
    cluster = Cluster(sys.argv[1], 7000)
    primary = cluster.ready()
    freeze(cluster, (primary + 1) % 3)

    first = cluster.conn(primary).pipe([write, ("WAIT", 2, 300)])
    if first != [1, 1]:
        print(f"no scene: the first attempt and its WAIT got {first}")
        return 2
    reply, readable, durable = cluster.conn(primary).pipe([write, ("WAIT", 2, 300), ("WAITAOF", 1, 2, 300)])
    if reply != 1:
        print(f"no scene: the repeat got {reply}")
        return 2
    print(f"one backup has the write; after the repeat, WAIT said {readable} and WAITAOF {durable}")
    return int(readable == 2 or durable == [1, 2])


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"no scene: {error!r}")
        sys.exit(2)
