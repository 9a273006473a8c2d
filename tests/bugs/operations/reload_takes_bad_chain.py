# case: B639 mended
# case: B639 mended -- host
"""A reload takes a chain of certificates with which new connections fail.

security.md: a node rejects "a certificate outside its validity period", and the old settings stay in force. The new
certificate is good, but the intermediate that has signed it has expired.

With `host` the peers use TLS too, and the new certificate is for another host, which a node is also to reject. Both
chains end in a spare certificate that expired long ago. With `control` the new chain is good, and has that spare.

usage: reload_takes_bad_chain.py ABREAST [control] [host]
"""

import socket
import ssl
import subprocess
import sys
from pathlib import Path

from clocks_rig import wait_until
from cluster import Cluster
from scenes import main, memory_folder

AUTHORITY, HERE = "basicConstraints=CA:TRUE", "subjectAltName=IP:127.0.0.1"


def issue(folder: Path, name: str, signer: str, extension: str, days: int = 9) -> str:
    """Makes a certificate for the one key."""
    (folder / "extension").write_text(extension)
    signing = "-key key" if name == signer else f"-force_pubkey public -CA {signer} -CAkey key"
    command = f"openssl x509 -new -subj /CN={name} {signing} -days {days} -extfile extension -out {name}"
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    return (folder / name).read_text()


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    folder, is_of_host = Path(memory_folder()), "host" in sys.argv
    for command in "openssl genrsa -out key", "openssl rsa -in key -pubout -out public":
        subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    issue(folder, "root", "root", AUTHORITY)
    good, expired = issue(folder, "good", "root", AUTHORITY), issue(folder, "expired", "root", AUTHORITY, days=-1)
    (folder / "chain").write_text(issue(folder, "old", "good", HERE) + good + expired * is_of_host)
    files = [f"--tls-cert={folder}/chain", f"--tls-key={folder}/key", f"--tls-ca={folder}/root"]
    cluster = Cluster(program, 7000, n=2, extra=["--tls" if is_of_host else "--tls=clients", *files])

    def call() -> str:
        try:
            context = ssl.create_default_context(cafile=folder / "root")
            context.wrap_socket(socket.create_connection(("127.0.0.1", 7000), 20), server_hostname="127.0.0.1").close()
        except OSError as error:
            return str(error)
        return "connected"

    wait_until(lambda: call() == "connected")
    if is_control or is_of_host:
        chain = issue(folder, "new", "good", HERE if is_control else "subjectAltName=DNS:elsewhere") + good
    else:
        chain = issue(folder, "new", "expired", HERE)
    (folder / "chain").write_text(chain + expired)
    wait_until(lambda: any(it in cluster.log(0, 1000) for it in ("reloaded the", "stay in use")))
    is_reloaded = "reloaded the" in cluster.log(0, 1000)
    return (is_reloaded, call()) != (is_control, "connected"), f"reloaded: {is_reloaded}, and then a client: {call()}"


main(scene)
