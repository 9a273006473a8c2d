#!/usr/bin/env python3
# case: B228 mended
"""An import sends a key's deadline only after its contents. If it is cut short in between, and the key expires
at the source before it is run again, the key lasts for ever at the target.
Should: wherever the import is cut, a key that is at the target has its deadline.
usage: SCRIPT ABREAST   (exit 1: the bug shows)"""

import itertools
import socket
import subprocess
import sys
import threading
import time
from contextlib import suppress
from io import BufferedIOBase

from cluster import Cluster, Conn
from rewind import judge

PROXY = 7490


def read_request(stream: BufferedIOBase) -> bytes:
    """Empty at the end. No word here has a line break."""
    first = stream.readline()
    return first + b"".join(stream.readline() for _ in range(2 * int(first[1:] or 0)))


def pass_replies(far: socket.socket, near: socket.socket) -> None:
    while replies := far.recv(1 << 16):
        with suppress(OSError):
            near.sendall(replies)


def succeeds(file: str, target: int, limit: int) -> bool:
    """Whether an import succeeds if it is killed in place of its request number `limit`."""
    numbers = itertools.count()

    def pass_requests(near: socket.socket) -> None:
        with near, near.makefile("rb") as requests, socket.create_connection(("127.0.0.1", target)) as far:
            for end in near, far:
                end.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            replies = threading.Thread(target=pass_replies, args=(far, near))
            replies.start()
            with suppress(ConnectionError):
                while request := read_request(requests):
                    if next(numbers) >= limit:
                        importer.kill()
                        break
                    far.sendall(request)
            far.shutdown(socket.SHUT_WR)
            replies.join()

    with socket.create_server(("127.0.0.1", PROXY)) as listener:
        listener.settimeout(0.005)
        importer = subprocess.Popen([sys.argv[1], "import", file, f"127.0.0.1:{PROXY}"], stdout=subprocess.DEVNULL)
        threads = []
        while importer.poll() is None:
            with suppress(TimeoutError):
                threads.append(threading.Thread(target=pass_requests, args=(listener.accept()[0],)))
                threads[-1].start()
    for thread in threads:
        thread.join()
    return importer.returncode == 0


def shows() -> bool:
    cluster = Cluster(sys.argv[1], 7400, n=2)
    target, file = cluster.base + cluster.ready(), f"{cluster.dir}/key.rdb"
    node, is_wrong = Conn(target), False
    for _ in range(200):  # Nodes that have just started may refuse deadlines.
        if node("SET", "k", 1, "EX", 3600) == "OK":
            break
        time.sleep(0.05)
    # The list takes more than one block.
    for write in ["SET", "k", "v"], ["RPUSH", "k", *map(str, range(3000))]:
        node.pipe([["FLUSHALL"], write, ["EXPIRE", "k", 3600]])
        deadline, partial_lengths = node("PEXPIRETIME", "k"), set()
        subprocess.run([sys.argv[1], "export", f"127.0.0.1:{target}", file], check=True)
        for limit in range(1000):
            node("FLUSHALL")
            if succeeds(file, target, limit):
                break
            if node("PEXPIRETIME", "k") not in (-2, deadline):
                print(f"{write[0]}, cut after {limit} requests: TTL {node('TTL', 'k')} at the target")
                is_wrong = True
            if write[0] == "RPUSH":
                partial_lengths |= {node("LLEN", "k")} - {0, 3000}
        print(f"{write[0]}: cut at each of {limit} requests")
        assert limit < 999
        assert node("PEXPIRETIME", "k") == deadline
        assert partial_lengths or write[0] == "SET", "no cut fell within the list"
    return is_wrong


judge(shows)
