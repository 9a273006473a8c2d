#!/usr/bin/env python3
"""Times how soon a node serves many TLS clients that all connect at once, as they do after a failover.

usage: bench-reconnects.py [CLIENTS]   (default 10,000)

The certificate's key is RSA-2048, and no session is resumed. It takes ABREAST and NODE_OPTIONS, as bench-local.sh does.
CURVE, such as X25519, chooses the clients' key exchange. By default OpenSSL does.
"""

import multiprocessing
import os
import resource
import select
import socket
import ssl
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Generator
from pathlib import Path

ABREAST = os.environ.get("ABREAST", str(Path(__file__).parent.parent / "target/release/abreast"))
PORT = 17000
PROCESSES = max(1, len(os.sched_getaffinity(0)) // 2)


def talk(context: ssl.SSLContext, poller: select.epoll) -> Generator[int, None, ssl.SSLSocket]:
    """Connects, and has a read answered. Yields its descriptor whenever it has to wait."""
    plain = socket.socket()
    plain.setblocking(False)
    plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    plain.connect_ex(("127.0.0.1", PORT))
    descriptor = plain.fileno()
    poller.register(descriptor, select.EPOLLOUT)
    yield descriptor
    poller.modify(descriptor, select.EPOLLIN)
    stream = context.wrap_socket(plain, server_hostname="127.0.0.1", do_handshake_on_connect=False)
    steps: list[Callable[[], object]]
    steps = [stream.do_handshake, lambda: stream.send(b"GET key\r\n"), stream.recv]
    while steps:
        try:
            reply = steps[0]()
            del steps[0]
        except ssl.SSLWantReadError:
            yield descriptor
    if reply != b"$-1\r\n":
        raise ConnectionError(reply)
    return stream


def rush(certificate: str, clients: int, start: float) -> tuple[list[float], int, float]:
    """Connects `clients` at `start`. Returns their waits, their failed tries and their CPU time.

    With asyncio, which takes 256 KiB for each, the clients would be far slower than the node.
    """
    context, poller = ssl.create_default_context(cafile=certificate), select.epoll()
    if curve := os.environ.get("CURVE"):
        context.set_ecdh_curve(curve)
    talks: dict[int, Generator[int, None, ssl.SSLSocket]] = {}
    streams: list[ssl.SSLSocket] = []
    waits, failures = [], 0
    time.sleep(max(0, start - time.monotonic()))
    began = time.process_time()
    while len(streams) < clients:
        while len(streams) + len(talks) < clients:
            new = talk(context, poller)
            talks[next(new)] = new
        for descriptor, _ in poller.poll():
            try:
                next(talks[descriptor])
            except StopIteration as served:
                waits.append(time.monotonic() - start)
                streams.append(served.value)
                poller.unregister(descriptor)
                del talks[descriptor]
            except OSError:
                failures += 1
                del talks[descriptor]
                assert time.monotonic() < start + 30, "the node does not serve"
    return waits, failures, time.process_time() - began


def cpu_seconds(pid: int) -> float:
    fields = Path(f"/proc/{pid}/stat").read_text().rsplit(")", 1)[1].split()
    return (int(fields[11]) + int(fields[12])) / os.sysconf("SC_CLK_TCK")


def main(folder: str, clients: int) -> None:
    certificate, key = f"{folder}/certificate", f"{folder}/key"
    request = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "rsa:2048",
        "-nodes",
        "-subj",
        "/CN=node",
        "-addext",
        "subjectAltName=IP:127.0.0.1",
    ]
    subprocess.run([*request, "-keyout", key, "-out", certificate], check=True, capture_output=True)
    coordinator = f"--coordinator=file://{folder}/coordinator"
    members = ",".join(f"n{node}=127.0.0.1:{PORT + 10 + node}" for node in range(2))
    subprocess.run([ABREAST, "init", coordinator, "--members", members], check=True, capture_output=True)
    command = [ABREAST, "node", coordinator, "--tls=clients", "--tls-cert", certificate, "--tls-key", key]
    command += os.environ.get("NODE_OPTIONS", "").split()
    nodes = []
    try:
        for node in range(2):
            own = [f"--name=n{node}", f"--dir={folder}/n{node}", f"--listen=127.0.0.1:{PORT + node}"]
            own.append(f"--peer-listen=127.0.0.1:{PORT + 10 + node}")
            nodes.append(subprocess.Popen(command + own, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL))
        rush(certificate, 1, time.monotonic())
        with multiprocessing.Pool(PROCESSES) as pool:
            start = time.monotonic() + 2
            shares = [(certificate, len(range(first, clients, PROCESSES)), start) for first in range(PROCESSES)]
            rushes = pool.starmap_async(rush, shares)
            time.sleep(start - time.monotonic())
            node_cpu = -cpu_seconds(nodes[0].pid)
            waits, failures, cpu = zip(*rushes.get(), strict=True)
            node_cpu += cpu_seconds(nodes[0].pid)
    finally:
        for process in nodes:
            process.kill()
            process.wait()
    served = sorted(wait for share in waits for wait in share)
    print(
        f"{clients} TLS clients: half were served in {served[clients // 2]:.2f} s, and all in {served[-1]:.2f} s; "
        f"{sum(failures)} tries failed. CPU seconds: the node {node_cpu:.1f}, the clients {sum(cpu):.1f}."
    )


if __name__ == "__main__":
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory() as scratch:
        main(scratch, int(sys.argv[1]) if sys.argv[1:] else 10_000)
