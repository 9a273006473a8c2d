# case: B574 mended
"""A half-closed pipeline is cut off at a blocking pop that need not wait, if another client writes many other keys.

limits.md: "If a client closes only its sending side, the node runs all of its requests, up to a blocking command that
would have to wait." No fault. A client sends 50 `BLMOVE`s of 50 jobs, then a `SET`, closes its sending side as
`nc -N` does, and reads. Another client sends large `MSET`s of unrelated keys, each of which locks shards for some
milliseconds. Since B537 a pop that has met such a lock counts as having waited, so the connection is closed with no
error, and the later requests never run.

usage: brief_lock_cuts_half_closed_pipeline.py ABREAST [control]   (control: LMOVE)
"""

import socket
import threading
import time

import commands_rig as rig
from cluster import Cluster, enc

WORDS = ["jobs", "taken", "LEFT", "RIGHT"]
MOVE = ["LMOVE", *WORDS] if rig.IS_CONTROL else ["BLMOVE", *WORDS, "1"]
BATCH = enc(MOVE) * 50


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    end, judge = time.monotonic() + 10, nodes.conn(primary)

    def load() -> None:
        loader = nodes.conn(primary)
        request = enc(["MSET", *(word for i in range(10_000) for word in (f"photo:{i}", 1))])
        while time.monotonic() < end:
            loader.s.sendall(request)
            loader.read()

    loading = threading.Thread(target=load)
    loading.start()
    sent = cut = 0
    while time.monotonic() < end:
        judge("RPUSH", "jobs", *range(50))
        client, sent = nodes.conn(primary), sent + 1
        client.s.sendall(BATCH + enc(["SET", "batch", sent]))
        client.s.shutdown(socket.SHUT_WR)
        cut += b"\n-" not in client.f.read() and judge("GET", "batch") != b"%d" % sent
    loading.join()
    return cut, f"{cut} of {sent} pipelines were cut off"


rig.run(scene, memory="256MiB")
