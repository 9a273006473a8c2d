#!/usr/bin/env python3
# case: B658 mended alone
# case: B658 mended alone -- control
"""Three zones have a node and a member of etcd each. The primary's nearest zone is 40 ms away, and the third 200 ms.
etcd's leader is in the primary's zone, which is the best case. The watermark is sent only once the near backup has
confirmed, and etcd then needs a round trip to that zone too. So every write takes two round trips.
That is the price of the third record. Should: two to three round trips (docs/operate/deploying.md), and not the far
zone's five.
With `control` the third zone is as near as the second, and a write should take one round trip.
usage: write_waits_for_two_zone_trips.py ABREAST [control]   (exit 1: the bug shows)"""

import atexit
import shutil
import socket
import statistics
import subprocess
import time

import links
from cluster import Cluster
from proxy import delayed, start_proxy
from scenes import main, memory_folder

NEAR, FAR = 0.04, 0.2


class Zoned(links.Linked):
    def __init__(self, binary: str) -> None:
        self.late = {}
        for a in range(3):
            for b in range(3):
                links.spawn(links.proxy, socket.create_server(("127.0.0.1", links.BASE + 100 + 10 * a + b)), a, b)
        Cluster.__init__(self, binary, links.BASE, url="etcd://127.0.0.1:2400/test")

    def start(self, i: int) -> None:
        self.extra = ["--zone", "abc"[i]]
        super().start(i)


def start_etcd_member(i: int, round_trip: float) -> None:
    """Member 0 stands first, and so leads. Each stream is dialled by its receiver, whose proxy delays it."""
    folder, at = memory_folder(), "http://127.0.0.1:{}".format
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    start_proxy(2420 + i, 2410 + i, delayed(lambda: round_trip / 2), delayed(lambda: round_trip / 2))
    words = ["etcd", "--name", f"e{i}", "--data-dir", folder, "--election-timeout", "20000" if i else "1000"]
    words += ["--listen-client-urls", at(2400 + i), "--advertise-client-urls", at(2400 + i)]
    words += ["--listen-peer-urls", at(2410 + i), "--initial-advertise-peer-urls", at(2420 + i)]
    words += ["--initial-cluster", ",".join(f"e{n}={at(2420 + n)}" for n in range(3))]
    words += ["--initial-election-tick-advance=false"]
    atexit.register(subprocess.Popen(words, stderr=subprocess.DEVNULL).kill)


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    far = NEAR if is_control else FAR
    for i, round_trip in enumerate((NEAR, NEAR, far)):
        start_etcd_member(i, round_trip)
    health = ["etcdctl", "--endpoints", "127.0.0.1:2400", "endpoint", "health"]
    assert any(subprocess.run(health, capture_output=True).returncode == 0 for _ in range(6))
    cl = Zoned(binary)
    cl.lead(0)
    links.delays.update({(a, b): (far if 2 in (a, b) else NEAR) / 2 for a in range(3) for b in range(3)})
    time.sleep(2)
    client, times = cl.conn(0), []
    for _ in range(50):
        sent = time.monotonic()
        assert client("SET", "key", 1) == "OK"
        times.append(time.monotonic() - sent)
    trips = statistics.median(times) / NEAR
    return trips > (1.9 if is_control else 3.5), f"the median write took {trips:.1f} round trips to the nearest zone"


main(scene)
