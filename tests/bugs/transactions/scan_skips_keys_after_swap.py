# case: B283 mended
"""A `SCAN` that spans an atomic reload of its database skips about a quarter of the keys that were there all along.

No fault. Databases 0 and 1 have the same 2,000 names, as when a data set is rebuilt in a spare database. Half way
through a scan of database 0, it is reloaded atomically: once by `SWAPDB 0 1`, and once by `MULTI, FLUSHDB, MSET, EXEC`.
At every position of the log, database 0 has all 2,000 keys. Each scan lists only about 1,500. Redis lists all.

Promises: a cursor "is valid on any node, and never expires" (commands.md), and "a scan lists all that stayed" (P27).

`control` reloads with `MULTI, DEL, MSET, EXEC`.
"""

import sys
from typing import Any

from cluster import Cluster, Conn, Err

NAMES = [b"item:%d" % n for n in range(2000)]
LOAD = ("MSET", *(word for name in NAMES for word in (name, "v")))
RELOADS = {"SWAPDB": [("SWAPDB", 0, 1)], "FLUSHDB and MSET": [("MULTI",), ("FLUSHDB",), LOAD, ("EXEC",)]}
CONTROL = {"DEL and MSET": [("MULTI",), ("DEL", *NAMES), LOAD, ("EXEC",)]}


def missed_by_scan(reader: Conn, interruption: Any) -> Any:
    """How many names a whole scan lacks, if `interruption` is called half way. A refused scan lacks none."""
    cursor: int | bytes = 0
    seen = set()
    while cursor != b"0":
        reply = reader("SCAN", cursor, "COUNT", 50)
        if isinstance(reply, Err):
            return 0
        cursor = reply[0]
        seen.update(reply[1])
        if interruption and len(seen) >= len(NAMES) // 2:
            interruption()
            interruption = None
    return len(set(NAMES) - seen)


def main() -> int:
    cluster = Cluster(sys.argv[1], 7000)
    primary = cluster.ready()
    reader, admin = cluster.conn(primary), cluster.conn(primary)
    if admin.pipe([("SELECT", 1), LOAD, ("SELECT", 0), LOAD]) != ["OK"] * 4:
        print("no scene: the keys were not written")
        return 2
    reloads = CONTROL if "control" in sys.argv[2:] else RELOADS
    missed = {
        name: missed_by_scan(reader, lambda requests=requests: admin.pipe(requests))
        for name, requests in reloads.items()
    }
    if reader("EXISTS", *NAMES) != len(NAMES):
        print("no scene: a reload failed")
        return 2
    print(f"of {len(NAMES)} keys that existed throughout, the scan missed: {missed}")
    return int(any(missed.values()))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"no scene: {error!r}")
        sys.exit(2)
