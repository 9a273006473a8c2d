#!/usr/bin/env python3
# case: B373 mended
"""A backlog of jobs fills the disks. A worker drains it with `ONCE … BLPOP`, as docs/use/features.md advises, and goes
on polling.

The database is then empty, and after 1,100 more polls none of the pops can be repeated: each gets -TOOOLD.
docs/operate/runbooks.md, A disk is nearly full: "Delete data", and "the cluster recovers by itself".
docs/design/storage.md counts pops as deleting. So writes should be taken again. The control pops without ONCE. Needs
root, for small disks.

usage: popped_jobs_keep_disk_full.py ABREAST [control]   (PATIENCE is how many seconds to wait: 60)"""

import contextlib
import itertools
import os
import sys
import time
from typing import Any

from cluster import Err
from operator_rig import Rig, own_mounts, run, verdict, wait_for

JOB_BYTES = 256 << 10


def main() -> None:
    own_mounts()
    rig = Rig(sys.argv[1], disk_mib=2000).up()
    client, numbers = rig.conn(rig.primary()), itertools.count(1)
    first_epoch = rig.report(rig.primary())["epoch"]

    def handovers() -> int:
        return sum(rig.text(f"n{i}.log").count("handing over") for i in rig.p)

    def ask(*words: Any) -> Any:
        """Follows the primary, which hands over if a backup's disk has room again before its own."""
        nonlocal client
        for _ in range(100):
            with contextlib.suppress(ConnectionError):
                if not (isinstance(reply := client(*words), Err) and reply.startswith("READONLY")):
                    return reply
            time.sleep(0.1)
            if not handovers():
                verdict(1, "the primary ended a connection, or lost its role, with no handover")
            client = rig.conn(rig.primary())
        raise RuntimeError("no node stays primary")

    def pop(timeout: float) -> Any:
        prefix = () if "control" in sys.argv else ("ONCE", "worker-1", next(numbers))
        while isinstance(reply := ask(*prefix, "BLPOP", "jobs", timeout), Err):
            time.sleep(0.1)
        return reply

    def takes_writes() -> bool:
        return bool([ask("SET", "probe", 1), ask("DEL", "probe")][0] == "OK")

    for _ in range(800):
        if isinstance(reply := ask("RPUSH", "jobs", os.urandom(JOB_BYTES)), Err):
            verdict(2, f"could not queue the jobs: {reply}")
    # Now 200 MiB of jobs are too much for these disks, and an empty store is not.
    rig.cli("verify", 0)
    if not wait_for(lambda: all(rig.free_mib(i) > 1250 for i in range(3)), 30):
        verdict(2, "the stores did not settle")
    for i in (2, 1, 0):  # the primary's last, or it would hand over
        rig.resize(i, 800)
        time.sleep(1)
    if not wait_for(lambda: not takes_writes(), 20):
        verdict(2, "the disks did not become nearly full")

    popped = sum(1 for _ in iter(lambda: pop(0.001), None))
    for _ in range(1100):
        pop(0.001)
    if "control" not in sys.argv:
        print("a repeat of the last pop:", ask("ONCE", "worker-1", popped, "BLPOP", "jobs", 0.001)[:6])

    began, patience = time.time(), int(os.environ.get("PATIENCE", 60))
    has_recovered = wait_for(lambda: pop(1) or takes_writes(), patience)
    keys, store_mib = ask("DBSIZE"), int(rig.metrics(0)["store_bytes"]) >> 20
    print(rig.cli("status", 0)[1])
    if (elections := rig.report(rig.primary())["epoch"] - first_epoch) > handovers():
        verdict(1, f"there were {elections} elections, and only {handovers()} handovers")
    outcome = "taken again" if has_recovered else "still refused"
    verdict(
        not has_recovered,
        f"{popped} jobs popped, {keys} keys left, the store has {store_mib} MiB; "
        f"after {time.time() - began:.0f} s writes are {outcome}",
    )


run(main)
