#!/usr/bin/env python3
"""Follows `CHANGES` on one node, and prints its rate and how far it was behind that node.

It counts the records without decoding them, so that it measures the node and not Python. No key
may hold a line break. It ends once the log has stood still for two seconds.
"""

import argparse
import re
import socket
import time

# The reply to `CHANGES $`, which is the node's readable position, and that to a `PING`.
TRAILER = re.compile(rb"\*2\r\n:(\d+)\r\n\*0\r\n\+PONG\r\n$")
IDLE_MS = 2000


def fetch(node: socket.socket, after: int, count: int) -> tuple[int, int, int]:
    """Returns the reply's last position, how many records it lists, and the node's position."""
    request = f"CHANGES {after} COUNT {count} BLOCK {IDLE_MS}\r\nCHANGES $\r\nPING\r\n"
    node.sendall(request.encode())
    reply = bytearray()
    while not reply.endswith(b"+PONG\r\n") and (chunk := node.recv(1 << 20)):
        reply += chunk
    trailer = TRAILER.search(reply[-64:])
    if reply.startswith(b"-") or not trailer:
        raise SystemExit(f"the node refused: {bytes(reply[:100])!r} … {bytes(reply[-100:])!r}")
    return int(reply[:32].split(b"\r\n")[1][1:]), reply.count(b"*2\r\n:") - 2, int(trailer[1])


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("address", metavar="HOST:PORT")
    parser.add_argument("--after", type=int, default=0)
    parser.add_argument("--count", type=int, default=10_000)
    args = parser.parse_args()
    host, _, port = args.address.rpartition(":")
    after, total, lags, times = args.after, 0, [], [time.monotonic()]
    with socket.create_connection((host, int(port))) as node:
        while True:
            after, records, readable = fetch(node, after, args.count)
            if records:
                total += records
                lags.append(readable - after)
                times.append(time.monotonic())
            elif total:
                break
            else:
                times = [time.monotonic()]
    seconds, lags = times[-1] - times[0], sorted(lags)
    print(f"{total} records in {len(lags)} replies and {seconds:.2f} s: {total / seconds:.0f}/s")
    print(f"records behind: p99 {lags[len(lags) * 99 // 100]}, at most {lags[-1]}")


if __name__ == "__main__":
    main()
