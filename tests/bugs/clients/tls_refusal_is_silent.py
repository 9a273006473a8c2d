#!/usr/bin/env python3
# case: B263 mended
"""A TLS client beyond --max-clients is hung up on with no message, and neither INFO nor the log shows that.
Should: `rejected_connections` counts each refusal, and the log names the limit.
usage: tls_refusal_is_silent.py ABREAST   (exit 1: the bug shows)"""

import socket
import ssl
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from cluster import Cluster

PORT, LIMIT, CALLERS = 17100, 10, 15


def call(context: ssl.SSLContext) -> ssl.SSLSocket | None:
    """None if the node hangs up. Waits for it to listen."""
    deadline = time.monotonic() + 60
    while time.monotonic() < deadline:
        try:
            stream = context.wrap_socket(socket.create_connection(("127.0.0.1", PORT), 60), server_hostname="127.0.0.1")
            stream.sendall(b"PING\r\n")
            return stream if stream.recv(200) == b"+PONG\r\n" else None
        except ConnectionRefusedError:
            time.sleep(0.05)
        except (ConnectionError, ssl.SSLError):
            return None
    sys.exit(2)


def main(folder: str) -> int:
    certificate, key = f"{folder}/certificate", f"{folder}/key"
    request = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-subj",
        "/CN=node",
    ]
    request += ["-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate]
    subprocess.run(request, check=True, capture_output=True)
    options = ["--max-clients", str(LIMIT), "--tls=clients", "--tls-cert", certificate, "--tls-key", key]
    cluster = Cluster(sys.argv[1], PORT, n=2, extra=options)
    context = ssl.create_default_context(cafile=certificate)
    served = [stream for stream in (call(context) for _ in range(CALLERS)) if stream]
    if len(served) != LIMIT:
        print(f"could not set the scene: {len(served)} callers were served")
        return 2
    served[0].sendall(b"INFO stats\r\n")
    is_counted = b"rejected_connections:%d\r\n" % (CALLERS - LIMIT) in served[0].recv(9999)
    warnings = Path(cluster.dir, "n0.log").read_text().count(f"max_clients={LIMIT}")
    print(f"counted: {is_counted}; warnings: {warnings}")
    return int(not is_counted or warnings != 1)


with tempfile.TemporaryDirectory() as scratch:
    sys.exit(main(scratch))
