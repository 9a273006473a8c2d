#!/usr/bin/env python3
"""Times the rebuild of an empty node under load, and measures what clients notice.

    scripts/bench-rebuild.py --rate 120000 --memory 4GiB --preload 10000000 --ballast 6000

The store gets the photo workload's writes, and a ballast of random values, which makes it large
sooner. The last node is then killed, and started on an empty folder. Unknown options go to
`abreast bench load`. The exit code is 1 unless the node serves in the end, and every answer is right.
"""

import argparse
import os
import re
import shutil
import signal
import socket
import sys
import time
from concurrent.futures import Future, ThreadPoolExecutor

from local_cluster import HOST, Cluster, add_load_options, ask_anew, is_fresh

VALUE_BYTES = 4000
VALUES_IN_A_MB = 1_000_000 // VALUE_BYTES


def add_ballast(cluster: Cluster, megabytes: range) -> None:
    with socket.create_connection((HOST, cluster.nodes[0].port)) as connection:
        replies = connection.makefile("rb")
        for megabyte in megabytes:
            words = [b"MSET"]
            for index in range(VALUES_IN_A_MB):
                words += [b"ballast:%d:%d" % (megabyte, index), os.urandom(VALUE_BYTES)]
            request = b"".join(b"$%d\r\n%b\r\n" % (len(word), word) for word in words)
            reply = b"-TRYAGAIN"
            while reply.startswith(b"-TRYAGAIN"):
                connection.sendall(b"*%d\r\n%b" % (len(words), request))
                reply = replies.readline()
            assert reply == b"+OK\r\n", reply


def rebuild(cluster: Cluster) -> tuple[int, float]:
    """Returns the size of the store, and the seconds until the empty node serves."""
    size = re.search(rb"disk_bytes:(\d+)", ask_anew(cluster.nodes[0], b"INFO persistence"))
    assert size, "the primary does not tell the size of its store"
    began, node = time.monotonic(), cluster.nodes[-1]
    cluster.restart(node)
    while not ask_anew(node, b"EXISTS probe").startswith(b":"):
        assert time.monotonic() < began + cluster.args.after, "the load ended first: raise --after"
        time.sleep(0.02)
    return int(size[1]), time.monotonic() - began


def main() -> int:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False
    )
    parser.add_argument("--ballast", type=int, default=1000, metavar="MB")
    add_load_options(parser)
    args, load_options = parser.parse_known_args()
    rebuilds: list[Future[tuple[int, float]]] = []
    with Cluster(args, "rebuild") as cluster, ThreadPoolExecutor(4) as pool:
        cluster.start()
        while not ask_anew(cluster.nodes[-1], b"EXISTS probe").startswith(b":"):
            time.sleep(0.1)
        list(pool.map(lambda first: add_ballast(cluster, range(first, args.ballast, 4)), range(4)))
        os.kill(cluster.nodes[-1].pid, signal.SIGKILL)
        os.waitpid(cluster.nodes[-1].pid, 0)
        shutil.rmtree(cluster.folder / f"n{len(cluster.nodes) - 1}")
        report = cluster.load(
            [f"--backups={len(cluster.nodes) - 2}", *load_options],
            lambda: rebuilds.append(pool.submit(rebuild, cluster)),
        )
        size, took = rebuilds[0].result()
        if "sending a checkpoint" not in cluster.log_of("n0").read_text():
            sys.exit("the node only replayed the log, since that was still whole: raise --ballast")

    print(f"{size / 1e6:.0f} MB: it served after {took:.1f} s, or {size / 1e6 / took:.0f} MB/s.")
    before, after = report["series"][: args.before], report["series"][args.before :]
    for name, seconds in [("Before", before), ("Meanwhile", after[: int(took) + 1])]:
        slow, writes = (sum(it[field] for it in seconds) for field in ["slow_writes", "writes"])
        fresh = f"{sum(map(is_fresh, seconds))} of {len(seconds)} seconds were fresh"
        print(f"{name}: {fresh}, and {slow / writes:.2%} of writes took over 20 ms.")
    lag, reads = report["lag_ms"]["p99"], report["read_ms"]["p99"]
    print(f"In all: p99 of lag {lag} ms, of reads {reads}; {report['wrong_answers']} wrong answers.")
    return 1 if report["wrong_answers"] else 0


if __name__ == "__main__":
    sys.exit(main())
