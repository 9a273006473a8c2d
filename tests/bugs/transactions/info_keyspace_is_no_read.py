#!/usr/bin/env python3
# case: B287 mended
"""`INFO keyspace` does not count at its transaction's position. With keys only in database 0, it misses the writes of
its own pipeline, block or script, and in a read-only block on a backup it disagrees with DBSIZE.
Should (contract.md): a connection "reads its own writes", and a transaction that only reads runs "on one prefix".
databases.md allows old figures only "with keys outside database 0". Redis always agrees with DBSIZE.
usage: info_keyspace_is_no_read.py ABREAST [control]   (exit 1: the bug shows; control: DBSIZE in place of INFO)"""

import itertools
import re
import threading
from typing import Any

from clocks_rig import judge
from cluster import Cluster, Err

WORK = ("EVAL", "for i = 1, 200000 do end", 0)


def keys(reply: Any) -> Any:
    if isinstance(reply, int):
        return reply
    match = re.search(rb"db0:keys=(\d+)", reply)
    return int(match[1]) if match else 0


def shows(binary: str, is_control: bool) -> object:
    count = ("DBSIZE",) if is_control else ("INFO", "keyspace")
    cluster = Cluster(binary, 24100)
    primary = cluster.ready()
    writer, reader = cluster.conn(primary), cluster.conn((primary + 1) % 3)
    own = [
        keys(writer.pipe([("SET", "a", 1), count])[1]),
        keys(writer.pipe([("MULTI",), ("SET", "b", 1), count, ("EXEC",)])[-1][1]),
        keys(writer("EVAL", "redis.call('SET', 'c', 1) return redis.call(unpack(ARGV))", 0, *count)),
    ]

    done = threading.Event()

    def write() -> None:
        for number in itertools.takewhile(lambda _: not done.is_set(), itertools.count()):
            writer("SET", number, 1)

    (thread := threading.Thread(target=write, daemon=True)).start()
    blocks = [reader.pipe([("MULTI",), ("DBSIZE",), WORK, count, ("EXEC",)])[-1] for _ in range(300)]
    done.set()
    thread.join()
    torn = sum(block[0] != keys(block[2]) for block in blocks if not isinstance(block, Err))
    print(
        f"after its own 1, 2 and 3 keys a client counted {own}; {torn} of 300 read-only blocks had two different counts"
    )
    return own != [1, 2, 3] or torn


judge(shows)
