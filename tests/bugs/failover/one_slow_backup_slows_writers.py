#!/usr/bin/env python3
# case: B557 mended alone
"""Of three nodes, one backup is behind a slow link. The other backup and the coordinator answer at once.
With a round trip of 7 ms, every write waits for the slow backup, since the coordinator is not asked.
With one of 100 ms, each write that follows a pause of over 250 ms waits 20 to 30 ms before the coordinator is asked.
Should: one slow backup slows nobody. With `control` the link is not slow.
usage: one_slow_backup_slows_writers.py ABREAST [control]   (exit 1: the bug shows)"""

import statistics
import subprocess
import time

from cluster import Cluster
from proxy import delayed, start_proxy
from rewind import wait_for_sync_set
from scenes import main

BASE = 27100


class ThirdBehindProxy(Cluster):
    def start(self, i: int) -> None:
        command = [self.bin, "node", "--name", f"n{i}", "--dir", f"{self.dir}/n{i}", "--coordinator", self.url]
        command += ["--listen", f"127.0.0.1:{BASE + i}", "--threads", "2", "--memory", self.memory]
        command += ["--peer-listen", f"127.0.0.1:{BASE + (22 if i == 2 else 10 + i)}"]
        self.p[i] = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    delay = [0.0]
    start_proxy(BASE + 12, BASE + 22, delayed(lambda: delay[0]), delayed(lambda: 0))
    cluster = ThirdBehindProxy(binary, BASE)
    assert cluster.ready() == 0
    wait_for_sync_set(cluster, 0, 1, 2)
    client = cluster.conn(0)

    def median_ms(round_trip: float, writes: int, pause: float) -> float:
        delay[0], times = 0 if is_control else round_trip, []
        for _ in range(writes):
            time.sleep(pause)
            began = time.monotonic()
            assert client("SET", "key", "value") == "OK"
            times.append(time.monotonic() - began)
        return statistics.median(times) * 1000

    usual, steady, sparse = median_ms(0, 200, 0.01), median_ms(0.007, 300, 0.01), median_ms(0.1, 15, 0.5)
    seen = f"a write takes {usual:.1f} ms, {steady:.1f} ms beside a backup at 7 ms, and {sparse:.1f} ms at 100 ms"
    return steady > usual + 5 or sparse > usual + 15, seen


main(scene)
