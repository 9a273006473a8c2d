# case: B614 open
"""A half-closed pipeline is cut off at a pop that need not block, if a request before it has waited for 0.5 s.

limits.md: "If a client closes only its sending side, the node runs all of its requests, up to a blocking command that
would have to wait." A client sends `RPUSH`, a `WAIT` that takes 1 s, `BLPOP` and `SET`, closes its sending side as
`nc -N` does, and reads. The last two are not run. The node cannot tell it from a worker that has gone.

With `control` the `WAIT` is answered at once.

usage: held_pop_cuts_half_closed_pipeline.py ABREAST [control]
"""

import socket

from cluster import Cluster, enc
from scenes import main


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    client = cluster.conn(cluster.ready())
    requests = [("RPUSH", "jobs", 1), ("WAIT", 1 if is_control else 3, 1000), ("BLPOP", "jobs", 0), ("SET", "done", 1)]
    client.s.sendall(b"".join(map(enc, requests)))
    client.s.shutdown(socket.SHUT_WR)
    replies = client.f.read()
    return not replies.endswith(b"+OK\r\n"), f"the client got {replies!r}"


main(scene)
