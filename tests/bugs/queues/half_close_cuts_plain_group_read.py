# case: B648 mended
"""A half-closed pipeline is cut off at an `XREADGROUP` that has no `BLOCK`.

limits.md: if a client closes its sending side, the node runs all its requests, but for a blocking pop behind a wait,
which it refuses. This client sends a `WAIT` of 0.8 s, reads its own pending entries with no `BLOCK`, and sends a `SET`.
That read can neither block nor take a job, yet the connection ends there, and the `SET` is never run.

With `control` the client closes its side only after the last reply.

usage: half_close_cuts_plain_group_read.py ABREAST [control]
"""

import socket
import time

from cluster import Cluster, enc
from scenes import main

PIPELINE = "SET begun 1; WAIT 3 800; XREADGROUP GROUP workers ann STREAMS jobs 0; SET done 1"


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    admin, client = cluster.conn(primary), cluster.conn(primary)
    assert admin("XGROUP", "CREATE", "jobs", "workers", 0, "MKSTREAM") == "OK"
    client.s.sendall(b"".join(enc(request.split()) for request in PIPELINE.split(";")))
    time.sleep(2 * is_control)
    client.s.shutdown(socket.SHUT_WR)
    replies = client.f.read()
    return admin("GET", "done") != b"1", f"the replies were {replies!r}"


main(scene)
