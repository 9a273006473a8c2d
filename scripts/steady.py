#!/usr/bin/env python3
"""The parts of bench-steady.sh and bench-large.sh that talk to the nodes, which must be on this machine.

  steady.py PORT NODES watch SECONDS   prints a line for each node, every so many seconds
  steady.py PORT NODES empty           deletes every key, and times how soon the disk space is back
  steady.py PORT NODES wait            times how soon each node answers a read

The nodes' ports are PORT and the next ones. Sizes are in MiB. "store" is the disk that the engine
holds, "runs" is that without the spare extents, and "live" is the engine's estimate of what is not
garbage in the runs. "folder" also has the log and the reserve.
"""

import itertools
import multiprocessing
import re
import socket
import sys
import time
from contextlib import suppress
from pathlib import Path

MIB = 1 << 20
COLUMNS = "second node resident peak table index store runs live debt log folder keys expiring files threads".split()
DELETERS = 8
# How long to wait for the space, and for what share of it.
PATIENCE_SECONDS, SHARE = 300, 0.9


def command(*args):
    return b"*%d\r\n" % len(args) + b"".join(b"$%d\r\n%s\r\n" % (len(arg), arg) for arg in args)


def ask(connection, request):
    """The reply as it came. A PING marks its end, so that a page of keys need not be parsed."""
    connection.sendall(request + command(b"PING"))
    reply = bytearray()
    while not reply.endswith(b"\r\n+PONG\r\n"):
        if not (more := connection.recv(MIB)):
            raise ConnectionError("the node closed the connection")
        reply += more
    return reply.removesuffix(b"+PONG\r\n")


def connect(port):
    return socket.create_connection(("127.0.0.1", port), timeout=120)


def info(port):
    with connect(port) as connection:
        return dict(re.findall(r"(\w+)[:=]([\w.]+)(?=[,\r])", ask(connection, command(b"INFO")).decode()))


def disk_used(folder):
    """In bytes, not counting holes."""
    total = 0
    for path in folder.rglob("*"):
        with suppress(FileNotFoundError):
            total += path.stat().st_blocks * 512
    return total


def measure(port):
    fields = info(port)
    process = Path("/proc", fields["process_id"])
    status = dict(re.findall(r"(\w+):\s+(\d+)", (process / "status").read_text()))
    arguments = (process / "cmdline").read_text().split("\0")
    folder = Path(arguments[arguments.index("--dir") + 1])
    sizes = {
        "resident": int(status["VmRSS"]) << 10,
        "peak": int(status["VmHWM"]) << 10,
        "table": int(fields["used_memory"]),
        "index": int(fields["index_bytes"]),
        "store": disk_used(folder / "store"),
        "runs": int(fields["disk_bytes"]),
        "live": int(fields["live_bytes"]),
        "debt": int(fields["compaction_debt_bytes"]),
        "log": int(fields["log_bytes"]),
        "folder": disk_used(folder),
    }
    return {name: size // MIB for name, size in sizes.items()} | {
        "node": fields["name"],
        "keys": int(fields.get("keys", 0)),
        "expiring": fields.get("expires", 0),
        "files": len(list((process / "fd").iterdir())),
        "threads": status["Threads"],
    }


def print_row(cells):
    print("nodes:" + "".join(f" {cell:>8}" for cell in cells), flush=True)


def watch(ports, period):
    began = time.monotonic()
    for turn in itertools.count(1):
        time.sleep(max(0, began + turn * period - time.monotonic()))
        if turn % 10 == 1:
            print_row(COLUMNS)
        for port in ports:
            try:
                row = measure(port) | {"second": turn * period}
                print_row(row[column] for column in COLUMNS)
            except (OSError, KeyError) as error:
                print(f"nodes: the node on port {port} cannot be measured: {error!r}", flush=True)


def delete_share(port, share):
    """Cursors are hashes in rising order, so each deleter can scan a range of its own."""
    cursor, end = (share << 64) // DELETERS, ((share + 1) << 64) // DELETERS
    with connect(port) as connection:
        while cursor < end:
            page = ask(connection, command(b"SCAN", b"%d" % cursor, b"COUNT", b"1000"))
            if page.startswith(b"-"):
                return
            _, _, following, count, keys = page.split(b"\r\n", 4)
            if keys:
                ask(connection, b"*%d\r\n$6\r\nUNLINK\r\n%s" % (int(count[1:]) + 1, keys))
            cursor = int(following) or end


def empty(ports):
    primary = next(port for port in ports if info(port)["role"] == "master")
    before, began = [measure(port) for port in ports], time.monotonic()
    # What a round leaves, because a request was refused, the next one finds.
    while "keys" in info(primary):
        if time.monotonic() - began > 6 * PATIENCE_SECONDS:
            sys.exit("the keys could not all be deleted")
        with multiprocessing.Pool(DELETERS) as pool:
            pool.starmap(delete_share, [(primary, share) for share in range(DELETERS)])
    deleted = time.monotonic()
    print(f"deleted {before[0]['keys']:,} keys in {deleted - began:.0f} s", flush=True)

    waiting = dict(zip(ports, before))
    while waiting:
        waited = time.monotonic() - deleted
        for port, then in list(waiting.items()):
            now = measure(port)
            is_back = now["store"] <= then["store"] * (1 - SHARE)
            if is_back or waited > PATIENCE_SECONDS:
                verdict = "is back" if is_back else "is NOT back"
                sizes = ", ".join(f"{part} from {then[part]} to {now[part]} MiB" for part in ("store", "folder"))
                print(f"{now['node']}: {SHARE:.0%} of the store {verdict} after {waited:.0f} s: {sizes}", flush=True)
                del waiting[port]
        time.sleep(1)


def serves(port: int) -> bool:
    with suppress(OSError), connect(port) as connection:
        return ask(connection, command(b"EXISTS", b"any")).startswith(b":")
    return False


def wait(ports: range) -> None:
    began = time.monotonic()
    for port in ports:
        while not serves(port):
            if time.monotonic() - began > PATIENCE_SECONDS:
                sys.exit(f"the node on port {port} does not serve")
            time.sleep(0.05)
        print(f"the node on port {port} served after {time.monotonic() - began:.1f} s", flush=True)


def main():
    match sys.argv[1:]:
        case [port, nodes, "watch", period]:
            watch(range(int(port), int(port) + int(nodes)), int(period))
        case [port, nodes, "empty"]:
            empty(range(int(port), int(port) + int(nodes)))
        case [port, nodes, "wait"]:
            wait(range(int(port), int(port) + int(nodes)))
        case _:
            sys.exit(__doc__)


if __name__ == "__main__":
    main()
