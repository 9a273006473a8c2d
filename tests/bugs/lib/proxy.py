"""The parts of a TCP proxy that delays, throttles or cuts a link. links.py does so for all of a cluster's links."""

import contextlib
import queue
import socket
import threading
import time
from collections.abc import Callable

# Copies one direction of a connection, from its first argument to its second, until it ends.
Carrier = Callable[[socket.socket, socket.socket], None]


def start_proxy(port: int, target: int, inward: Carrier, outward: Carrier) -> None:
    """Forwards each connection to `port` to the port `target`. `inward` carries what the caller sends."""

    def serve(listener: socket.socket) -> None:
        while True:
            caller = listener.accept()[0]
            try:
                node = socket.create_connection(("127.0.0.1", target))
            except OSError:
                caller.close()
                continue
            for carrier, source, sink in (inward, caller, node), (outward, node, caller):
                sink.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=carrier, args=(source, sink), daemon=True).start()

    threading.Thread(target=serve, args=[socket.create_server(("127.0.0.1", port))], daemon=True).start()


def delayed(seconds: Callable[[], float]) -> Carrier:
    """Delivers everything late, at the rate at which it came. The delay may change meanwhile."""

    def carry(source: socket.socket, sink: socket.socket) -> None:
        chunks: queue.Queue[tuple[float, bytes]] = queue.Queue()

        def deliver() -> None:
            with contextlib.suppress(OSError):
                while (chunk := chunks.get())[1]:
                    time.sleep(max(0, chunk[0] - time.monotonic()))
                    sink.sendall(chunk[1])
                sink.shutdown(socket.SHUT_RDWR)

        threading.Thread(target=deliver, daemon=True).start()
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 16):
                chunks.put((time.monotonic() + seconds(), data))
        chunks.put((0, b""))

    return carry


def throttled(bytes_a_second: float) -> Carrier:
    def carry(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while data := source.recv(1 << 15):
                sink.sendall(data)
                time.sleep(len(data) / bytes_a_second)
        hang_up(source, sink)

    return carry


def until(is_cut: Callable[[], bool]) -> Carrier:
    """Ends the connection at the first bytes that come once the link is cut."""

    def carry(source: socket.socket, sink: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while (data := source.recv(1 << 16)) and not is_cut():
                sink.sendall(data)
        hang_up(source, sink)

    return carry


def hang_up(*ends: socket.socket) -> None:
    for end in ends:
        with contextlib.suppress(OSError):
            end.shutdown(socket.SHUT_RDWR)
