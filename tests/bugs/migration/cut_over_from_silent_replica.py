# case: B605 mended
# case: B605 mended -- hidden
"""A cut-over from a replica whose link to its master has fallen silent exits with 0, without the last writes.

usage: cut_over_from_silent_replica.py ABREAST [control|hidden]

Redis goes on saying `master_link_status:up` for a minute. Once the link carries again, a cut-over must succeed.

With `hidden` the importer cannot sign in to the master, so it must refuse, and then succeed with a marker.
In the control the link is left alone.
"""

import socket
import sys
import threading
from contextlib import suppress

from moving_rig import (
    IS_CONTROL,
    Redis,
    cut_over_by_marker,
    expect_refusal,
    follow,
    new_cluster,
    no_scene,
    verdict,
    wait_for,
)
from proxy import start_proxy

PROXY_PORT, REPLICA_PORT = 17140, 17151
is_open = threading.Event()


def carry(source: socket.socket, sink: socket.socket) -> None:
    with suppress(OSError):
        while data := source.recv(1 << 16):
            if b"order:" in data and not IS_CONTROL:
                is_open.wait()
            sink.sendall(data)


_, cluster = new_cluster(n=2)
master = Redis(options=["--repl-ping-replica-period", "3"])
start_proxy(PROXY_PORT, master.port, carry, carry)
replica = Redis(port=REPLICA_PORT, options=["--replicaof", "127.0.0.1", str(PROXY_PORT)])
master("SET", "first", 1)
if not wait_for(lambda: replica("GET", "first") == b"1" and master("WAIT", 1, 100)):
    no_scene("the replica has no link")
if "hidden" in sys.argv:
    master("CONFIG", "SET", "requirepass", "secret")
importer = follow(replica)
master.pipe([("SET", f"order:{number}", number) for number in range(100)])
if "hidden" in sys.argv:
    expect_refusal(importer)
    cut_over_by_marker(replica.url, master, cluster, is_open.set)
if not importer.cut_over() and cluster("DBSIZE") != 101:
    verdict(True, f"the cut-over exited with 0, with {cluster('DBSIZE')} of 101 keys")
importer.show()

importer = follow(replica)
threading.Timer(1, is_open.set).start()
code = importer.cut_over()
importer.show()
verdict(code or cluster("DBSIZE") != 101, f"the second cut-over exited with {code}, with {cluster('DBSIZE')} keys")
