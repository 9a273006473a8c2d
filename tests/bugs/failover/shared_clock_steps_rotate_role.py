# case: B459 mended
"""When every node's time of day steps forward every 0.4 s, the role goes round for as long as that lasts.

Three nodes share a host whose time of day is stepped forward by 0.2 s every 0.4 s. Each step voids the primary's
lease, and the next heartbeat renews it, so clients are served throughout. But no lease lasts 0.5 s on end, so the
primary says that it has lapsed. Steps that are over 0.3 s apart do not count as "keeps jumping", so a backup with
the very same clock replaces it, and is replaced in turn. The client only polls a lock, so the log is idle.

failover.md: "So the role stays if no node would do better". With 0.3.0 it does stay.

With `control`, the steps are 0.8 s apart.
"""

import threading
import time

from clocks_rig import Clocked
from cluster import Err
from scenes import main

SECONDS = 40


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Clocked(binary, 23400)
    primaries = [cluster.ready()]
    end = time.monotonic() + SECONDS

    def step_clocks() -> None:
        ahead = 0.0
        while time.monotonic() < end:
            time.sleep(0.8 if control else 0.4)
            ahead += 0.2
            for node in range(3):
                cluster.set_wall(node, ahead)

    threading.Thread(target=step_clocks, daemon=True).start()
    client, served, failed = cluster.conn(primaries[0]), 0, 0
    while time.monotonic() < end:
        try:
            has_failed = isinstance(client("SET", "lock", "mine", "NX"), Err)
        except OSError:
            has_failed = True
        served, failed = served + (not has_failed), failed + has_failed
        if has_failed:
            primary = cluster.primary()
            client = cluster.conn(primary)
            if primary != primaries[-1]:
                primaries.append(primary)
        time.sleep(0.01)
    return len(primaries) > 3, f"primaries in {SECONDS} s: {primaries}; {served} requests served, {failed} failed"


main(scene)
