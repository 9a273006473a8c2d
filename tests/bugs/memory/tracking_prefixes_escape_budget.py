#!/usr/bin/env python3
# case: B375 mended
"""600 connections of a read-only user each track 1,024 prefixes of 1,000 bytes, which docs/use/features.md allows.

docs/reference/limits.md: "All the memory that a node holds for its clients counts against one budget", 384 MiB here.
docs/design/storage.md: the process stays within 1.1 times --memory plus 200 MiB, plus that budget. Refusing or evicting
the clients would be right too. The control turns tracking off again after each request.

usage: tracking_prefixes_escape_budget.py ABREAST [control]"""

import sys
import time

from operator_rig import Rig, run, verdict


def main() -> None:
    rig = Rig(sys.argv[1], n=2, options=["--users-file", "{dir}/users"])
    rig.put("users", "default admin a\ncache read-only b\n")
    rig.login = ("cache", "b")
    rig.up()
    clients = []
    for nth in range(600):
        prefixes = [word for i in range(1024) for word in ("PREFIX", f"{nth:04}:{i:04}:".ljust(1000, "p"))]
        try:
            client = rig.conn(1, timeout=5)
            if client.pipe([("HELLO", 3), ("CLIENT", "TRACKING", "ON", "BCAST", *prefixes)])[1] != "OK":
                break
        except OSError:
            break
        if "control" in sys.argv:
            client("CLIENT", "TRACKING", "OFF")
        clients.append(client)
    time.sleep(2)
    metrics = rig.metrics(1)
    used, budget = (int(metrics[name]) >> 20 for name in ("client_memory_bytes", "client_memory_budget_bytes"))
    bound = int(1.1 * 64) + 200 + budget
    verdict(
        rig.peak[1] > bound,
        f"{len(clients)} clients took a 64 MiB node to {rig.peak[1]} MiB, of at most {bound}; "
        f"its budget shows {used} MiB in use",
    )


run(main)
