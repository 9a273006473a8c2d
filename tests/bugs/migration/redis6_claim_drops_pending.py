# case: B606 mended
"""A followed XCLAIM of Redis 6 deletes pending entries that the source keeps, and the import exits with 0.

usage: redis6_claim_drops_pending.py ABREAST [control]

Redis 6 moves a pending entry to the claimer even if the entry has been trimmed. Redis 7 drops it. Both send a replica
the same command. REDIS6 may name that release's program. Otherwise a proxy puts its number into Redis 7's snapshot.

In the control the source is Redis 7, and the entries must go.
"""

import os
import socket
from contextlib import suppress

from moving_rig import IS_CONTROL, Redis, follow, new_cluster, verdict
from proxy import start_proxy

PROXY_PORT = 17140


def backdate(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            before, label, after = data.partition(b"\x09redis-ver")
            sink.sendall(before + label + after[:1] + b"6" + after[2:] if label else data)


_, cluster = new_cluster(n=2)
redis = Redis(os.environ.get("REDIS6", "redis-server"), options=["--rdbchecksum", "no"])
if not IS_CONTROL:
    start_proxy(PROXY_PORT, redis.port, backdate, backdate)
    redis.url = f"redis://127.0.0.1:{PROXY_PORT}"
redis.pipe([("XADD", "jobs", f"{number}-0", "job", number) for number in range(1, 6)])
redis("XGROUP", "CREATE", "jobs", "workers", 0)
redis("XREADGROUP", "GROUP", "workers", "dead", "STREAMS", "jobs", ">")
# The second run sees no snapshot.
follow(redis).kill()
importer = follow(redis)
redis("XTRIM", "jobs", "MAXLEN", 2)
redis("XAUTOCLAIM", "jobs", "workers", "alive", 0, 0)
code = importer.cut_over()
pending = cluster("XPENDING", "jobs", "workers")[0]
verdict(code or pending != (2 if IS_CONTROL else 5), f"exit {code}, and {pending} are pending")
