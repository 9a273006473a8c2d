# case: B526 mended alone
"""A client waits on a node that is then cut off. It is told after 7 s on a backup, and after 5.5 s on the primary.

The promise (docs/use/features.md): the wait ends once the node has been cut off for 5 s.

usage: cut_off_waiter_is_told_late.py ABREAST
"""

import time

from clients_rig import Network
from cluster import enc
from scenes import main


def scene(binary: str, _is_control: bool) -> tuple[bool, str]:
    cluster = Network(binary, 24900)
    primary = cluster.ready()
    errors = {primary: "UNBLOCKED", (primary + 1) % 3: "MASTERDOWN"}
    waiters = {node: cluster.conn(node) for node in errors}
    for node, waiter in waiters.items():
        waiter.s.sendall(enc(["XREAD", "BLOCK", 0, "STREAMS", "stream", 0]))
        end = time.monotonic() + 20
        while b"blocked_clients:1\r" not in cluster.conn(node)("INFO", "clients"):
            assert time.monotonic() < end, "the client does not wait"
    for node in waiters:
        cluster.cut(node)
    began = time.monotonic()
    told = [(errors[node], str(waiter.read()), time.monotonic() - began) for node, waiter in waiters.items()]
    is_wrong = any(not reply.startswith(error) or seconds > 5 for error, reply, seconds in told)
    return is_wrong, ", ".join(f"{reply.split()[0]} after {seconds:.2f} s" for _, reply, seconds in told)


main(scene)
