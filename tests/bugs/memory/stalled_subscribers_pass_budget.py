#!/usr/bin/env python3
# case: B376 mended
"""14,000 subscribers of one channel stop reading, and 20 messages of 30 KB are published: 600 KB in all.

docs/reference/limits.md: "All the memory that a node holds for its clients counts against one budget", 384 MiB here.
docs/use/features.md: undelivered messages take "32 MiB, with one copy for all subscribers of a channel".
docs/design/storage.md: the process stays within 1.1 times --memory plus 200 MiB, plus that budget; and each
connection's first 32 KiB of output are free. The script allows for all of that, and disconnecting the subscribers would
be right too.
The control publishes on another channel. Socket buffers are made small, in this network namespace only, to spare the
kernel's memory.

usage: stalled_subscribers_pass_budget.py ABREAST [control]"""

import resource
import socket
import subprocess
import sys
import time

from cluster import enc
from operator_rig import BASE, Rig, run, verdict, wait_for

SUBSCRIBERS, MESSAGE = 14_000, b"m" * 30_000


def main() -> None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (20_000, 20_000))
    rig = Rig(sys.argv[1], n=2).up()
    publisher, observer = rig.conn(0), rig.conn(1)
    subprocess.run(["ip", "link", "set", "lo", "mtu", "1500"], check=True)
    for buffers in ("tcp_wmem", "tcp_rmem"):
        with open(f"/proc/sys/net/ipv4/{buffers}", "w") as setting:
            setting.write("4096 8192 8192")
    subscribers = [socket.create_connection(("127.0.0.1", BASE + 1), 20) for _ in range(SUBSCRIBERS)]
    for subscriber in subscribers:
        subscriber.sendall(enc(("SUBSCRIBE", "news")))
        subscriber.recv(100)
    if not wait_for(lambda: observer("PUBSUB", "NUMSUB", "news")[1] == SUBSCRIBERS, 10):
        verdict(2, "not all have subscribed")

    for _ in range(20):
        publisher("PUBLISH", "other" if "control" in sys.argv else "news", MESSAGE)
    time.sleep(10)

    metrics = rig.metrics(1)
    used, budget = (int(metrics[name]) >> 20 for name in ("client_memory_bytes", "client_memory_budget_bytes"))
    bound = int(1.1 * 64) + 200 + budget + SUBSCRIBERS * 32 // 1024
    verdict(
        used > 1.1 * budget or rig.peak[1] > bound,
        f"clients hold {used} MiB of a budget of {budget}; the 64 MiB node peaked at {rig.peak[1]} MiB, "
        f"of at most {bound}; {metrics['clients']:.0f} clients",
    )


run(main)
