#!/usr/bin/env python3
# case: B561 mended
"""Two nodes have etcd as their witness, 0.12 s away. One client writes, and waits for each reply.
The primary asks for each watermark again after 0.1 s, while it is under way. The next write waits behind that copy.
Should: a write takes one round trip to etcd. With `control` etcd is 0.035 s away.
usage: distant_etcd_costs_two_round_trips.py ABREAST [control]   (exit 1: the bug shows)"""

import atexit
import shutil
import statistics
import subprocess
import time

from cluster import Cluster
from proxy import delayed, start_proxy
from scenes import main, memory_folder
from zones_rig import wait_for

ETCD, PROXY = 27150, 27152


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
    start_proxy(PROXY, ETCD, delayed(lambda: delay[0]), delayed(lambda: 0))
    cluster = Cluster(binary, 27100, n=2, url=f"etcd://127.0.0.1:{PROXY}/test")
    client = cluster.conn(cluster.ready())
    delay[0], times = 0.035 if is_control else 0.12, []
    for _ in range(30):
        began = time.monotonic()
        assert client("SET", "key", "value") == "OK"
        times.append(time.monotonic() - began)
    round_trips = statistics.median(times) / delay[0]
    return round_trips > 1.7, f"a write takes {round_trips:.1f} round trips to etcd"


main(scene)
