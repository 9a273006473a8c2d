"""Mock name servers, for a script that has a network and a mount namespace of its own."""

import socket
import tempfile
import threading

from zones_rig import sh


def serve_names(server: socket.socket, is_down: threading.Event) -> None:
    """The name 10-77-1-2.albums.test has the address 10.77.1.2."""
    while True:
        query, asker = server.recvfrom(512)
        question = query[12 : query.index(0, 12) + 5]
        label = question[1 : 1 + question[0]].decode()
        hosts = [label.replace("-", ".")] if label.startswith("10-") and question[-4:-2] == b"\0\1" else []
        records = b"".join(b"\xc0\x0c\0\1\0\1\0\0\0\0\0\4" + socket.inet_aton(host) for host in hosts)
        if not is_down.is_set():
            server.sendto(query[:2] + b"\x81\x80\0\1\0" + bytes([len(hosts)]) + bytes(4) + question + records, asker)


def start_name_servers(*addresses: str) -> list[threading.Event]:
    """Only this script's mount namespace uses them. Setting a server's event silences it."""
    switches = [threading.Event() for _ in addresses]
    for address, switch in zip(addresses, switches, strict=True):
        sh(f"ip link set lo up && ip addr replace {address}/32 dev lo")
        server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
        server.bind((address, 53))
        threading.Thread(target=serve_names, args=[server, switch], daemon=True).start()
    with tempfile.NamedTemporaryFile("w") as file:
        file.write("".join(f"nameserver {address}\n" for address in addresses))
        file.flush()
        sh(f"mount --bind {file.name} /etc/resolv.conf")
    return switches


def name_of(address: str) -> str:
    return address.replace(".", "-") + ".albums.test"
