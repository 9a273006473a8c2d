#!/usr/bin/env python3
# case: B374 mended
# case: B374 mended -- more
"""120,000 short-lived clients have each sent one write under ONCE: 200 a second for ten minutes. Then another program
fills both disks, and wins all of the reserve but the log's share, as in
tests/bugs/disk_space/full_disk_with_reserve_lost.py.

docs/reference/contract.md, B103: then deleting part of the data may give no room back, but "`FLUSHALL` does".
P119: "On a full disk FLUSHALL is taken and gives room back." The control sends the same writes as 1,000 clients.
With `more` there are 300,000, which is more than a wipe can write again.
Needs root, for small disks.

usage: many_once_clients_block_flushall.py ABREAST [control|more]   (PATIENCE is how many seconds to wait: 60)"""

import os
import shutil
import signal
import sys
import time
from typing import Any

import layout
from operator_rig import Rig, own_mounts, run, verdict, wait_for


def main() -> None:
    own_mounts()
    rig = Rig(sys.argv[1], n=2, disk_mib=2000).up()
    writes = 300_000 if "more" in sys.argv else 120_000
    client, names = rig.conn(0), 1000 if "control" in sys.argv else writes

    def leave(mib: int) -> None:
        """Stands in for the other program, without taking the memory."""
        for i in (1, 0):
            rig.resize(i, (shutil.disk_usage(rig.disk(i)).used >> 20) + mib)

    def store_mib() -> Any:
        return max(layout.pool_mib(rig.folder(i)) for i in rig.p)

    def flush() -> Any:
        return min((rig.conn(i)("FLUSHALL") for i in rig.p), key=lambda reply: reply.startswith("READONLY"))

    for first in range(0, writes, 1000):
        client.pipe([("ONCE", f"web-{n % names}", 1 + n // names, "INCR", "views") for n in range(first, first + 1000)])
    for _ in range(1500):
        client("MSET", *[word for _ in range(1000) for word in (os.urandom(32).hex(), os.urandom(40))])
    if rig.cli("verify", 0)[0] != 0:
        verdict(2, "could not load the data")
    time.sleep(3)
    for _ in range(2):  # the nodes give up their spare log files
        leave(200)
        [rig.conn(i)("DEL", "views") for i in rig.p]
        time.sleep(4)
    for i in rig.p:
        rig.p[i].send_signal(signal.SIGSTOP)
    for i in rig.p:
        os.truncate(f"{rig.folder(i)}/reserve", 16 << 20)
    leave(1)
    for i in rig.p:
        rig.p[i].send_signal(signal.SIGCONT)
    time.sleep(2)

    before, began = store_mib(), time.time()
    print("FLUSHALL:", flush())
    is_freed = wait_for(lambda: store_mib() < before / 2, int(os.environ.get("PATIENCE", 60)))
    print(rig.cli("status", 0)[1])
    verdict(
        not is_freed,
        f"the store took {before} MiB, and {time.time() - began:.0f} s after FLUSHALL takes {store_mib()}; "
        f"another gets: {flush()}",
    )


run(main)
