# case: B280 mended
"""`WATCH` misses a key that `SWAPDB` brings in and another client then deletes, so two clients take one token.

No fault. Database 1 has the key `token`, and database 0 has not.

    A: WATCH token
    admin: SWAPDB 0 1
    A: GET token                                          -> "prize"
    B: WATCH token, GET token, MULTI, DEL token, RPUSH winners B, EXEC      runs
    A: MULTI, DEL token, RPUSH winners A, EXEC            runs too; Redis answers nil

Promise (contract.md, P24): "No block runs if the watched key has changed since it was read."

`control` brings the key in with `MOVE` in place of `SWAPDB`.
"""

import sys
from typing import Any

from cluster import Cluster, Conn


def take(connection: Conn, name: str) -> Any:
    return connection.pipe([("MULTI",), ("DEL", "token"), ("RPUSH", "winners", name), ("EXEC",)])[-1]


def main() -> int:
    cluster = Cluster(sys.argv[1], 7000)
    primary = cluster.ready()
    a, b, admin = (cluster.conn(primary) for _ in range(3))
    admin.pipe([("SELECT", 1), ("SET", "token", "prize")])

    a("WATCH", "token")
    admin(*(("MOVE", "token", 0) if "control" in sys.argv[2:] else ("SWAPDB", 0, 1)))
    seen = a("GET", "token")
    b.pipe([("WATCH", "token"), ("GET", "token")])
    first = take(b, "B")
    if seen != b"prize" or first != [1, 1]:
        print(f"no scene: A read {seen}, and B's block got {first}")
        return 2

    second = take(a, "A")
    print(
        f"B deleted the key that A had watched and read; A's EXEC got {second}; winners: "
        f"{a('LRANGE', 'winners', 0, -1)}"
    )
    return int(isinstance(second, list))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"no scene: {error!r}")
        sys.exit(2)
