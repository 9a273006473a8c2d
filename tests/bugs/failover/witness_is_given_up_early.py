#!/usr/bin/env python3
# case: B542 mended alone
"""The coordinator is down, and the second backup is a steady 0.3 s away, so it has each write within 0.5 s. Clients
write all the time. The primary measures that backup's trail as up to twice its length, and so acknowledges many writes
before the backup can have them.
Should: every write waits for its witness. With `control` the backup is 0.15 s away.
usage: witness_is_given_up_early.py ABREAST [control]   (exit 1: the bug shows)"""

import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor

from cluster import Cluster
from proxy import delayed, start_proxy
from rewind import wait_for_sync_set
from scenes import main

BASE = 27100


class ThirdBehindProxy(Cluster):
    def __init__(self, binary: str) -> None:
        Cluster.__init__(self, binary, BASE)

    def start(self, i: int) -> None:
        command = [self.bin, "node", "--name", f"n{i}", "--dir", f"{self.dir}/n{i}", "--coordinator", self.url]
        command += ["--listen", f"127.0.0.1:{BASE + i}", "--threads", "2", "--memory", self.memory]
        command += ["--peer-listen", f"127.0.0.1:{BASE + (22 if i == 2 else 10 + i)}"]
        self.p[i] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    delay = [0.0]
    start_proxy(BASE + 12, BASE + 22, delayed(lambda: delay[0]), delayed(lambda: 0))
    cluster: Cluster = ThirdBehindProxy(binary)
    assert cluster.ready() == 0
    wait_for_sync_set(cluster, 0, 1, 2)
    delay[0] = 0.15 if is_control else 0.3
    time.sleep(2)
    os.rename(f"{cluster.dir}/coord", f"{cluster.dir}/away")

    def write(number: int) -> float:
        client, began = cluster.conn(0), time.monotonic()
        assert client("SET", number, "value") == "OK"
        return time.monotonic() - began

    with ThreadPoolExecutor(50) as pool:
        writes = []
        for number in range(400):
            writes.append(pool.submit(write, number))
            time.sleep(0.02)
    times = [write.result() for write in writes]
    early = sum(taken < delay[0] for taken in times)
    seen = f"{early} of 400 writes were acknowledged before a witness could have them. "
    return early > 40, seen + f"The slowest took {max(times):.2f} s."


main(scene)
