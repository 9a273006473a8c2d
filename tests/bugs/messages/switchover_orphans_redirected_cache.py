# case: B504 mended
# case: B504 mended -- bcast
"""After a switchover, a cache that gets its invalidations by REDIRECT stays stale for ever.

This is Redis's recipe for RESP2 and for pools: one connection subscribes to `__redis__:invalidate` and is pinged, and
the data connections redirect to it. A key is read on the primary and cached, and the data connection goes back to its
pool. The primary hands over. It closes the idle data connection, and forgets what that had read. But it keeps the
subscriber, answers its pings, and tells it nothing. The key is then written, and no invalidation ever comes.

With `bcast` the data connection has the only subscription to all keys, so the listener must be closed.
With `control` there is no switchover.

usage: switchover_orphans_redirected_cache.py ABREAST [bcast] [control]
"""

import sys
import time

from cluster import Cluster, Conn, enc
from scenes import NoScene, main

ROUNDS = 3
MODE = ["BCAST"] if "bcast" in sys.argv else []


def is_told(listener: Conn, seconds: float) -> bool:
    """Whether it gets any invalidation, or is closed, while it pings for so long."""
    end = time.monotonic() + seconds
    try:
        while time.monotonic() < end:
            listener.s.sendall(enc(["PING"]))
            if listener.read()[0] != b"pong" and (not MODE or "control" in sys.argv):
                return True
            time.sleep(0.2)
    except OSError:
        return True
    return False


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster, stale = Cluster(program, 24100), 0
    for n in range(ROUNDS):
        old, key = cluster.ready(), f"album:{n}"
        cluster.conn(old)("SET", key, "old")
        listener, data = cluster.conn(old), cluster.conn(old)
        target = listener("CLIENT", "ID")
        listener("SUBSCRIBE", "__redis__:invalidate")
        if data("CLIENT", "TRACKING", "ON", "REDIRECT", target, *MODE) != "OK" or data("GET", key) != b"old":
            raise NoScene("the key was not cached")
        if not is_control and cluster.cli("switchover", old)[0] != 0:
            raise NoScene("the switchover failed")
        time.sleep(3.5)
        if cluster.conn(cluster.ready())("SET", key, "new") != "OK":
            raise NoScene("the key was not written")
        stale += not is_told(listener, 4)
    return stale > 0, f"in {stale} of {ROUNDS} rounds the listener got only pongs, up to 4 s after the key's next write"


main(scene)
