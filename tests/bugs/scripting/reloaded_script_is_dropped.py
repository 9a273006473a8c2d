# case: B297 mended
"""A script that has just been loaded again is gone after a failover, since it kept its first place in the queue.

Scene: three nodes. An application loads its script. Over time almost 8 MiB of other scripts are loaded. The application
restarts and loads its script again, and 200 KB of others follow. Then the primary is killed.

Promise (features.md): a script from SCRIPT LOAD on the primary is kept on every node "until SCRIPT FLUSH, or until
8 MiB of later ones have been loaded", so "EVALSHA of a loaded script still works after a failover".

`control` leaves the first load out.
"""

import sys
from typing import Any

from cluster import Cluster, Conn

SCRIPT = "return 42"


def load_others(conn: Conn, numbers: Any) -> None:
    for number in numbers:
        assert isinstance(conn("SCRIPT", "LOAD", f"return {number} --".ljust(100_000, "x")), bytes)


def main() -> int:
    cluster = Cluster(sys.argv[1], 7600)
    primary = cluster.ready()
    conn = cluster.conn(primary)
    if "control" not in sys.argv[2:]:
        conn("SCRIPT", "LOAD", SCRIPT)
    load_others(conn, range(83))
    digest = conn("SCRIPT", "LOAD", SCRIPT)
    load_others(conn, range(83, 85))

    cluster.kill(primary)
    reply = cluster.conn(cluster.ready())("EVALSHA", digest, 0)
    assert reply == 42 or reply.startswith("NOSCRIPT"), reply
    print(f"{'BUG: ' * (reply != 42)}200 KB after its SCRIPT LOAD, the new primary answers EVALSHA with: {reply}")
    return int(reply != 42)


if __name__ == "__main__":
    try:
        status = main()
    except Exception as error:
        print(f"could not set the scene: {error!r}")
        status = 2
    sys.exit(status)
