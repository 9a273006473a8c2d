# case: B614 mended
"""A half-closed pipeline is cut off at a pop that need not block, if a request before it has waited for 0.5 s.

limits.md: "If a client closes only its sending side, the node runs all of its requests, up to a blocking command that
would have to wait." A client sends `RPUSH`, a `WAIT` that takes 1 s, `BLPOP` and `SET`, closes its sending side as
`nc -N` does, and reads. The last two were not run, and got no error. The node cannot tell it from a worker that has
gone, so the pop must be refused and leave the job, and the `SET` must run. A pop that has to wait ends the pipeline.

With `control` the `WAIT` is answered at once.

usage: held_pop_cuts_half_closed_pipeline.py ABREAST [control]
"""

import socket

from cluster import Cluster, enc
from scenes import main


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    client, admin = cluster.conn(primary), cluster.conn(primary)
    requests = [("RPUSH", "jobs", 1), ("WAIT", 1 if is_control else 3, 1000), ("BLPOP", "jobs", 0), ("SET", "done", 1)]
    requests += [("BLPOP", "empty", 0), ("SET", "done", 2)]
    client.s.sendall(b"".join(map(enc, requests)))
    client.s.shutdown(socket.SHUT_WR)
    replies = client.f.read()
    found = (replies.count(b"-UNBLOCKED"), admin("LLEN", "jobs"), admin("GET", "done"))
    is_right = replies.endswith(b"+OK\r\n") and found == ((0, 0, b"1") if is_control else (1, 1, b"1"))
    return not is_right, f"the client got {replies!r}; refusals, jobs and `done` were {found}"


main(scene)
