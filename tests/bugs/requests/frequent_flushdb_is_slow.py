#!/usr/bin/env python3
# case: B266 mended
"""A client writes a key and flushes its database, over and over, while another database has a key.
Should: that takes at most twenty times as long as writing and deleting the key. Otherwise an import
cannot follow a source that does it.
usage: frequent_flushdb_is_slow.py ABREAST   (exit 1: the bug shows)"""

import socket
import sys
import time

from cluster import Cluster

PORT, ROUNDS = 17100, 2000


def seconds(port: int, removal: bytes, reply: bytes) -> float:
    """How long one pipeline takes that writes and removes a key of database 1 in each round."""
    expected = b"+OK\r\n" + (b":1\r\n" + reply + b"\r\n") * ROUNDS
    with socket.create_connection(("127.0.0.1", port)) as client:
        began = time.monotonic()
        client.sendall(b"SELECT 1\r\n" + (b"INCR n\r\n" + removal + b"\r\n") * ROUNDS)
        if client.makefile("rb").read(len(expected)) != expected:
            sys.exit(2)
        return time.monotonic() - began


def main() -> int:
    cluster = Cluster(sys.argv[1], PORT, n=2)
    primary = cluster.primary()
    if cluster.conn(primary)("INCR", "other") != 1:
        return 2
    deleting, flushing = seconds(PORT + primary, b"DEL n", b":1"), seconds(PORT + primary, b"FLUSHDB", b"+OK")
    print(f"rounds a second: {ROUNDS / deleting:.0f} with DEL, {ROUNDS / flushing:.0f} with FLUSHDB")
    return int(flushing > 20 * deleting)


sys.exit(main())
