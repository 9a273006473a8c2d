#!/usr/bin/env python3
"""Under heavy writes, a backup of 64 MiB refuses most long reads, which outlast its checkpoints.
Should: it refuses few, as 0.2 did.
With `longer` each read takes several times as long, since the plain one seldom outlasts two checkpoints any more.
usage: SCRIPT ABREAST [longer]   (exit 1: over a quarter of the reads were refused)"""

import os
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, Conn, Err
from rewind import judge

SECONDS, MEMBERS = 15, 200_000
IS_LONGER = sys.argv[2:] == ["longer"]
READ, LEAST_READS = (["SINTERCARD", "16", *"ab" * 8], 4) if IS_LONGER else (["SDIFF", "a", "b"], 9)


def refusals(conn: Conn, *request: str | bytes) -> list[bool]:
    end, refused = time.monotonic() + SECONDS, []
    while time.monotonic() < end:
        refused.append(isinstance(conn(*request), Err))
    return refused


def shows() -> bool:
    cluster = Cluster(sys.argv[1], 7400, n=4, memory="64MiB")
    primary = cluster.ready()
    for key in "ab":
        for start in range(0, MEMBERS, 20_000):
            assert cluster.conn(primary)("SADD", key, *range(start, start + 20_000)) == 20_000
    assert cluster.cli("verify", primary)[0] == 0
    value, backup = os.urandom(1 << 20), (primary + 3) % 4
    with ThreadPoolExecutor(5) as pool:
        writers = [pool.submit(refusals, cluster.conn(primary), "SET", f"k{n}", value) for n in range(3)]
        readers = [pool.submit(refusals, cluster.conn(backup), *READ) for _ in range(2)]
    writes = sum(writer.result().count(False) for writer in writers)
    reads = [refused for reader in readers for refused in reader.result()]
    print(f"{sum(reads)} of {len(reads)} reads were refused, during {writes} writes")
    assert writes > 100 and len(reads) >= LEAST_READS
    return sum(reads) > len(reads) / 4


judge(shows)
