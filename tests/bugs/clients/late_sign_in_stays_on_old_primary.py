#!/usr/bin/env python3
# case: B129 mended -- password
# case: B129 mended -- tls
"""With a password or TLS, a connection that was made to the primary is served as a backup's, and never closed.

The node noted whether it was the master only once the caller had signed in, and not when it accepted the call. A client that
asks a Sentinel only when it connects then stays on the old primary, and misses acknowledged writes, as in B95.

password: the client has connected to the working primary, and its AUTH arrives after a switchover.
tls:      600 clients call a frozen primary, and go through their handshakes as fast as they can once it thaws. Timed. Needs openssl.

Should: each is refused its first data command, as docs/use/clients.md says.

usage: late_sign_in_stays_on_old_primary.py PROGRAM password|tls [control]     control: AUTH comes first, or one client calls
"""

import asyncio, contextlib, os, resource, signal, ssl, subprocess, sys, tempfile, time
from cluster import Cluster, Err, enc

IS_TLS, IS_CONTROL, PASSWORD = sys.argv[2] == "tls", "control" in sys.argv, "a-long-password"
os.environ["ABREAST_PASSWORD"] = PASSWORD
resource.setrlimit(resource.RLIMIT_NOFILE, [resource.getrlimit(resource.RLIMIT_NOFILE)[1]] * 2)
TRUSTING = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
TRUSTING.check_hostname, TRUSTING.verify_mode = False, ssl.CERT_NONE
folder = tempfile.TemporaryDirectory()


def tls_options():
    def make(name, *more):
        paths = ["-keyout", f"{folder.name}/{name}.key", "-out", f"{folder.name}/{name}.pem"]
        subprocess.run(["openssl", "req", "-x509", "-newkey", "rsa:2048", "-nodes", "-subj", f"/CN={name}", *paths, *more], check=True, capture_output=True)
        return paths[1], paths[3]

    ca_key, ca = make("ca")
    key, cert = make("node", "-CA", ca, "-CAkey", ca_key, "-addext", "basicConstraints=CA:FALSE", "-addext", "subjectAltName=IP:127.0.0.1")
    return ["--tls", "--tls-cert", cert, "--tls-key", key, "--tls-ca", ca]


class Guarded(Cluster):
    def conn(s, i, timeout=20):
        c = super().conn(i, timeout)
        if IS_TLS:
            c.s = TRUSTING.wrap_socket(c.s)
            c.f = c.s.makefile("rb")
        c("AUTH", PASSWORD)
        return c


def after_switchover():
    client = Cluster.conn(cluster, old)
    if IS_CONTROL:
        client("AUTH", PASSWORD)
    time.sleep(0.2)
    if cluster.cli("switchover", old)[0] or cluster.ready() in (old, None):
        sys.exit(2)
    with contextlib.suppress(OSError):
        return [client("AUTH", PASSWORD) == "OK" and not isinstance(client("GET", "k"), Err)]
    sys.exit(2)


async def after_thaw():
    async def call():
        reader, writer = await asyncio.open_connection("127.0.0.1", cluster.base + old, ssl=TRUSTING)
        writer.write(enc(["AUTH", PASSWORD]))
        await reader.readline()
        return reader, writer

    async def is_served(reader, writer):
        writer.write(enc(["GET", "k"]))
        return await reader.readline() == b"$-1\r\n"

    cluster.p[old].send_signal(signal.SIGSTOP)
    calls = [asyncio.create_task(call()) for _ in range(1 if IS_CONTROL else 600)]
    await asyncio.sleep(3)
    cluster.p[old].send_signal(signal.SIGCONT)
    clients = await asyncio.gather(*calls)
    if cluster.ready() in (old, None):
        sys.exit(2)
    return [await is_served(*client) for client in clients]


cluster = Guarded(sys.argv[1], 7400, extra=tls_options() if IS_TLS else [])
old = cluster.ready()
if old is None:
    sys.exit(2)
served = asyncio.run(after_thaw()) if IS_TLS else after_switchover()
print(f"{sum(served)} of {len(served)} connections that were made to the master read from a backup")
sys.exit(any(served))
