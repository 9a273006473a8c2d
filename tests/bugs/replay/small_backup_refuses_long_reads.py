#!/usr/bin/env python3
# case: B262 mended
# case: B262 mended -- longer
"""Under heavy writes, a backup of 64 MiB refuses most long reads, which outlast its checkpoints.
Should: it refuses few, as 0.2 did.
A read is a script of eight SDIFFs, since one seldom outlasts two checkpoints. With `longer` it is one long command.
usage: SCRIPT ABREAST [longer]   (exit 1: over a quarter of the reads were refused, or one was wrong)"""

import os
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster, Conn, Err
from rewind import judge

MEMBERS = 200_000
# The load goes on until all three are reached, so a slow machine only makes the run longer.
LEAST_SECONDS, LEAST_READS, LEAST_WRITES = 15, 9, 101
SCRIPT = "local left = 0 for _ = 1, 8 do left = left + #redis.call('SDIFF', KEYS[1], KEYS[2]) end return left"
READ, ANSWER = ["EVAL_RO", SCRIPT, "2", "a", "b"], 0
if sys.argv[2:] == ["longer"]:
    READ, ANSWER = ["SINTERCARD", "16", *"ab" * 8], MEMBERS


def repeat(conn: Conn, replies: list[object], is_done: Callable[[], bool], *request: str | bytes) -> None:
    while not is_done():
        replies.append(conn(*request))


def shows() -> bool:
    cluster = Cluster(sys.argv[1], 7400, n=4, memory="64MiB")
    primary = cluster.ready()
    for key in "ab":
        for start in range(0, MEMBERS, 20_000):
            assert cluster.conn(primary)("SADD", key, *range(start, start + 20_000)) == 20_000
    assert cluster.cli("verify", primary)[0] == 0
    value, backup = os.urandom(1 << 20), (primary + 3) % 4
    reads: list[object] = []
    writes: list[object] = []
    end = time.monotonic() + LEAST_SECONDS

    def is_enough() -> bool:
        return time.monotonic() >= end and len(reads) >= LEAST_READS and writes.count("OK") >= LEAST_WRITES

    def have_reads_ended() -> bool:
        return all(reader.done() for reader in readers)

    with ThreadPoolExecutor(5) as pool:
        readers = [pool.submit(repeat, cluster.conn(backup, 120), reads, is_enough, *READ) for _ in range(2)]
        writers = [
            pool.submit(repeat, cluster.conn(primary), writes, have_reads_ended, "SET", f"k{n}", value)
            for n in range(3)
        ]
    for client in readers + writers:
        client.result()
    refused = sum(isinstance(reply, Err) for reply in reads)
    print(f"{refused} of {len(reads)} reads were refused, during {writes.count('OK')} writes")
    return refused > len(reads) / 4 or reads.count(ANSWER) + refused != len(reads)


judge(shows)
