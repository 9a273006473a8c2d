#!/usr/bin/env python3
# case: B556 mended
"""One backup of three is down, so etcd is the witness. The nodes have two endpoints of it, and the link to the first
becomes slow, while the second answers at once. The primary keeps to the first for good. At 0.2 s every write waits for
it. At 0.8 s every write takes 0.5 s or has no witness.
Should: after a few seconds writes are quick, and witnessed. With `control` it is the second endpoint that is slow.
usage: slow_etcd_member_is_never_left.py ABREAST [control]   (exit 1: the bug shows)"""

import atexit
import shutil
import statistics
import subprocess
import time

from cluster import Cluster
from proxy import delayed, start_proxy
from scenes import main, memory_folder
from zones_rig import wait_for

ETCD, FIRST, SECOND = 27150, 27152, 27153


def start_etcd() -> None:
    folder, clients = memory_folder(), f"http://127.0.0.1:{ETCD}"
    command = ["etcd", "--data-dir", folder, "--listen-client-urls", clients, "--advertise-client-urls", clients]
    etcd = subprocess.Popen([*command, "--listen-peer-urls", f"http://127.0.0.1:{ETCD + 1}"], stderr=subprocess.DEVNULL)
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    atexit.register(etcd.kill)
    health = ["etcdctl", "--endpoints", clients, "endpoint", "health"]
    wait_for(lambda: subprocess.run(health, capture_output=True, check=False).returncode == 0, 20, "etcd")


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    start_etcd()
    delay = [0.0]
    slow, quick = (SECOND, FIRST) if is_control else (FIRST, SECOND)
    start_proxy(slow, ETCD, delayed(lambda: delay[0]), delayed(lambda: 0))
    start_proxy(quick, ETCD, delayed(lambda: 0), delayed(lambda: 0))
    cluster = Cluster(binary, 27100, url=f"etcd://127.0.0.1:{FIRST},127.0.0.1:{SECOND}/test")
    assert cluster.ready() == 0
    cluster.kill(2)
    client = cluster.conn(0)

    def median_ms(round_trip: float, seconds: float) -> float:
        delay[0], times, end = round_trip, [], time.monotonic() + seconds
        while (began := time.monotonic()) < end:
            assert isinstance(client("INCR", "likes"), int)
            times.append(time.monotonic() - began)
        return statistics.median(times) * 1000

    usual, _, slowed, _ = median_ms(0, 2), median_ms(0.2, 10), median_ms(0.2, 3), median_ms(0.8, 10)
    has_no_witness = "neither a second backup" in cluster.cli("status", 0)[1]
    seen = f"a write takes {usual:.0f} ms, and {slowed:.0f} ms with one endpoint at 0.2 s. "
    return slowed > 150 or has_no_witness, seen + f"At 0.8 s, status says that there is no witness: {has_no_witness}"


main(scene)
