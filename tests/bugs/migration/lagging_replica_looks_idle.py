# case: B664 mended -- messages
# case: B664 mended -- stall
# case: B664 mended -- redis6
# case: B664 mended -- pings
# case: B665 mended -- no-info
# case: B668 mended -- delay
"""A cut-over from a lagging replica, whose master cannot be asked, exits with 0 without the last writes.

usage: lagging_replica_looks_idle.py ABREAST messages|stall|redis6|no-info|delay|pings|control [REDIS]

- messages: a slow link carries only PUBLISH for seconds, and the writes are behind that.
- stall: the link carries a burst of messages, and then stalls.
- redis6: it carries one large value, and INFO lacks `slave_read_repl_offset`, as that of Redis 6.0 does.
- no-info: the link stalls, and the source's user may not run INFO.
- delay: the link delays everything by 5 s.

With `pings` and in the control the link is prompt. The former pings every second. Nothing tells that from the others,
so each cut-over must be refused. It must then succeed with a marker, which is written while the link still lags.
"""

import contextlib
import socket
import sys
import threading
import time

from moving_rig import (
    LARGE_BACKLOG,
    NO_PROOF,
    Import,
    Redis,
    cut_over_by_marker,
    expect_refusal,
    new_cluster,
    no_scene,
    wait_for,
)
from proxy import Carrier, delayed, hang_up, start_proxy, throttled

LINK_PORT, FRONT_PORT, REPLICA_PORT = 17140, 17141, 17151
SCENE, PROGRAM = sys.argv[2], [*sys.argv, "redis-server"][3]
URL = f"redis://mover:secret@127.0.0.1:{FRONT_PORT}"
is_cutting_over, is_mended = threading.Event(), threading.Event()


def stalling(source: socket.socket, sink: socket.socket) -> None:
    """Holds the messages until the cut-over is under way, and the orders until the link is mended."""
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            if b"headline" in data:
                is_cutting_over.wait()
                time.sleep(1.5)
            before, order, rest = data.partition(b"*3\r\n$3\r\nSET\r\n$7\r\norder:0")
            sink.sendall(before)
            if order:
                is_mended.wait()
                sink.sendall(order + rest)


def front(source: socket.socket, sink: socket.socket) -> None:
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 16):
            sink.sendall(data.replace(b"slave_read_repl", b"other_read_repl") if SCENE == "redis6" else data)
    hang_up(source, sink)


def by_message(source: socket.socket, sink: socket.socket) -> None:
    """Carries 2 MB a second, and stops only between messages."""
    held = b""
    with contextlib.suppress(OSError):
        while data := source.recv(1 << 15):
            held += data
            end = len(held) if held.endswith(b"x\r\n") or b"xx" not in held else held.rfind(b"*")
            sink.sendall(held[:end])
            held = held[end:]
            time.sleep(end / 2_000_000)


def late(source: socket.socket, sink: socket.socket) -> None:
    """Delays only the replica's link. The import's try at the master is refused at once."""
    delayed((lambda: 0) if is_cutting_over.is_set() else (lambda: delay))(source, sink)


LINKS: dict[str, Carrier] = {
    "messages": by_message,
    "stall": stalling,
    "no-info": stalling,
    "delay": late,
}
AHEAD = {
    "messages": [("PUBLISH", "news", "x" * 961)] * 10_000,
    "stall": [("PUBLISH", "news", "headline" * 1000)],
    "redis6": [("SET", "blob", "x" * size) for size in [100_000] * 20 + [8_000_000]],
}

delay = 0
_, client = new_cluster(n=2)
master = Redis(PROGRAM, options=["--repl-ping-replica-period", "1" if SCENE == "pings" else "2"])
start_proxy(LINK_PORT, master.port, throttled(2_000_000), LINKS.get(SCENE, throttled(2_000_000)))
replica = Redis(PROGRAM, REPLICA_PORT, ["--replicaof", "127.0.0.1", str(LINK_PORT), *LARGE_BACKLOG])
replica("ACL", "SETUSER", "mover", "on", ">secret", "+sync", "+psync", "+replconf", *["+info"] * (SCENE != "no-info"))
start_proxy(FRONT_PORT, REPLICA_PORT, front, front)
master("SET", "first", 1)
if not wait_for(lambda: replica("GET", "first") == b"1" and master("WAIT", 1, 100) == 1):
    no_scene("the replica has no link")
importer = Import(URL, "--follow")
if not importer.follows():
    no_scene(f"the import does not follow: {importer.output}")
master("SET", "first", 2)
if not wait_for(lambda: client("GET", "first") == b"2"):
    no_scene("writes do not arrive")

if SCENE == "delay":
    delay = 5
    time.sleep(delay)  # The link fills with pings.
master.pipe([*AHEAD.get(SCENE, []), *(("SET", f"order:{i}", i) for i in range(100))])
master("CONFIG", "SET", "min-replicas-to-write", 99)
is_cutting_over.set()
expect_refusal(importer, "its user needs INFO" if SCENE == "no-info" else NO_PROOF)
replica("ACL", "SETUSER", "mover", "+info")
cut_over_by_marker(URL, master, client, is_mended.set)
