# case: B593 mended
"""A refused `WATCH` is forgiven by a `WATCH` of the same name in another database, so a block runs unwatched.

A client watches `seat` in databases 0 and 1. The first `WATCH` is refused, since its node is stale just then. Another
client takes the seat of database 0, and the first one's block runs all the same.

With `control` the first `WATCH` is taken.

usage: refused_watch_forgiven_elsewhere.py ABREAST [control]
"""

import signal
import time

from cluster import Cluster, Err
from scenes import NoScene, main


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000, n=2)
    primary = cluster.ready()
    client = cluster.conn(1 - primary)
    if not is_control:
        cluster.p[primary].send_signal(signal.SIGSTOP)
        time.sleep(2.5)
    first = client("WATCH", "seat")
    cluster.p[primary].send_signal(signal.SIGCONT)
    other = cluster.conn(cluster.ready())
    _, second, _ = client.pipe([("SELECT", 1), ("WATCH", "seat"), ("SELECT", 0)])
    if isinstance(first, Err) == is_control or second != "OK" or other("SET", "seat", "ann") != "OK":
        raise NoScene(f"the WATCHes got {first!r} and {second!r}")
    ran = client.pipe([["MULTI"], ["GET", "seat"], ["AT", other("POSITION"), 10_000, "EXEC"]])[-1]
    return ran[1] == [b"ann"], f"WATCH got {first!r}, the key was changed, and EXEC got {ran!r}"


main(scene)
