#!/usr/bin/env python3
"""Times how soon a node serves many TLS clients that all connect at once, as they do after a failover.

usage: bench-reconnects.py [CLIENTS]   (default 10,000)

The certificate's key is RSA-2048, and no session is resumed. It takes ABREAST and NODE_OPTIONS, as bench-local.sh does.
"""

import asyncio
import multiprocessing
import os
import resource
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

ABREAST = os.environ.get("ABREAST", str(Path(__file__).parent.parent / "target/release/abreast"))
PORT = 17000
PROCESSES = max(1, len(os.sched_getaffinity(0)) // 2)


async def connect(context: ssl.SSLContext) -> tuple[asyncio.StreamWriter, float, int]:
    """Tries until a read is answered. Returns the connection, when that was, and how many tries failed."""
    for failures in range(300):
        try:
            reader, writer = await asyncio.open_connection("127.0.0.1", PORT, ssl=context)
            writer.write(b"GET key\r\n")
            if await reader.readline() == b"$-1\r\n":
                return writer, time.monotonic(), failures
            writer.close()
        except OSError:
            pass
        await asyncio.sleep(0.1)
    raise TimeoutError("the node does not serve")


def rush(certificate: str, clients: int, start: float) -> list[tuple[float, int]]:
    """Connects `clients` at `start`. Returns each one's wait and failed tries."""

    async def connect_all() -> list[tuple[float, int]]:
        context = ssl.create_default_context(cafile=certificate)
        await asyncio.sleep(start - time.monotonic())
        outcomes = await asyncio.gather(*(connect(context) for _ in range(clients)))
        return [(served - start, failures) for _, served, failures in outcomes]

    return asyncio.run(connect_all())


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
        rush(certificate, 1, 0)
        with multiprocessing.Pool(PROCESSES) as pool:
            start = time.monotonic() + 2
            shares = [(certificate, len(range(first, clients, PROCESSES)), start) for first in range(PROCESSES)]
            outcomes = sorted(outcome for share in pool.starmap(rush, shares) for outcome in share)
    finally:
        for process in nodes:
            process.kill()
            process.wait()
    median, last, failed = outcomes[clients // 2][0], outcomes[-1][0], sum(tries for _, tries in outcomes)
    print(f"{clients} TLS clients: half were served in {median:.2f} s, and all in {last:.2f} s; {failed} tries failed")


if __name__ == "__main__":
    most_files = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
    with tempfile.TemporaryDirectory() as scratch:
        main(scratch, int(sys.argv[1]) if sys.argv[1:] else 10_000)
