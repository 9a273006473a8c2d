# case: B638 mended
"""With `CLIENT MAX-DELAY`, reads that are pipelined behind a wait of the client's own choosing are refused.

clients.md: requests are refused "once the node has been behind with that connection for so long". The node is idle.
A client that allows 1 s sends `BLPOP` of 1.5 s, or `WAIT`, and 9,000 reads behind it.

With `control` the waits take 0.01 s.

usage: own_wait_counts_as_delay.py ABREAST [control]
"""

from cluster import Cluster, Err
from scenes import main

READS = 9000


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    client, wait_ms = cluster.conn(cluster.ready()), 10 if is_control else 1500
    assert client("CLIENT", "MAX-DELAY", 1000) == "OK"
    refused = [
        sum(isinstance(reply, Err) for reply in client.pipe([wait, *[("GET", "album")] * READS]))
        for wait in (("BLPOP", "jobs", wait_ms / 1000), ("WAIT", 3, wait_ms))
    ]
    return any(refused), f"of {READS} reads behind each wait, {refused} were refused"


main(scene)
