# case: B436 mended
"""If its own connection goes silent, the Python package's `blpop(timeout=2)` never returns, and keeps a popped job.

The nodes are reached through a proxy. As a worker sends its pop, that one connection stops carrying replies, as when a
proxy or firewall loses its state, and new connections work. A job is popped for the worker. The package
sends its `PING`s on another connection, so they are answered, and it waits for ever: past the command's 2 s, its
`socket_timeout` of 1 s and its `timeout` of 3 s. Sending the pop again under `ONCE` would have given it the job.

Promises (README): a blocking command "waits for as long as it says"; `socket_timeout` is "how long a node may be
silent".

usage: python_blocking_pop_hangs_on_dead_connection.py ABREAST [control]   (control: a plain `lpop`, which recovers)
"""

import contextlib
import socket
import threading
import time

import abreast
from clocks_rig import judge
from cluster import Cluster

FRONT, BACK = 7100, 7000


class Proxied(Cluster):
    def start(self, i: int) -> None:
        self.extra = ["--advertise", f"127.0.0.1:{FRONT + i}"]
        super().start(i)


def serve(listener: socket.socket, port: int, silenced: list[socket.socket]) -> None:
    """The first client to send a pop gets no more replies on that connection."""

    def copy(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(65536):
                if b"LPOP\r\n" in data and not silenced:
                    silenced.append(source)
                if sink not in silenced:
                    sink.sendall(data)
            sink.shutdown(socket.SHUT_RDWR)

    while True:
        ends = (listener.accept()[0], socket.create_connection(("127.0.0.1", port)))
        for direction in (ends, ends[::-1]):
            threading.Thread(target=copy, args=direction, daemon=True).start()


def shows(binary: str, is_control: bool) -> object:
    nodes = Proxied(binary, BACK)
    producer = nodes.conn(nodes.ready())
    silenced: list[socket.socket] = []
    for i in range(3):
        listener = socket.create_server(("127.0.0.1", FRONT + i))
        threading.Thread(target=serve, args=(listener, BACK + i, silenced), daemon=True).start()
    session = abreast.Cluster([f"127.0.0.1:{FRONT}"], socket_timeout=1, timeout=3).session()
    results = []

    def work() -> None:
        results.append(session.lpop("jobs") if is_control else session.blpop("jobs", 2))

    assert producer("RPUSH", "jobs", "job") == 1
    worker, began = threading.Thread(target=work, daemon=True), time.monotonic()
    worker.start()
    worker.join(25)
    assert silenced
    print(f"after {time.monotonic() - began:.0f} s the worker has {results}, and the list {producer('LLEN', 'jobs')}")
    return worker.is_alive()


judge(shows)
