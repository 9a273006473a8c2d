#!/usr/bin/env python3
# case: B570 mended
"""Two nodes have etcd as their witness. Their second endpoint is mistyped, and is another etcd's. Their own etcd is
restarted. The primary's watermarks then go to the other etcd for good, and count as witnessed there. Seconds later both
disks are rolled back, and the cluster serves without an acknowledged write.
Should: no write is acknowledged while their etcd is down, and `status` says why. In the end the write is there, or the
cluster stops. With `control` their etcd is not restarted.
usage: watermarks_go_to_other_etcd.py ABREAST [control]   (exit 1: the bug shows)"""

import atexit
import shutil
import subprocess
import time

from cluster import Cluster
from rewind import copy, save, served, start, stop
from scenes import main, memory_folder
from waits import NO_WITNESS, says
from zones_rig import wait_for

OWN, OTHER = 27150, 27160


def start_etcd(folder: str, port: int) -> subprocess.Popen[bytes]:
    clients = f"http://127.0.0.1:{port}"
    command = ["etcd", "--data-dir", f"{folder}/{port}", "--initial-cluster-token", str(port)]
    command += ["--listen-client-urls", clients, "--advertise-client-urls", clients]
    etcd = subprocess.Popen([*command, "--listen-peer-urls", f"http://127.0.0.1:{port + 1}"], stderr=subprocess.DEVNULL)
    atexit.register(etcd.kill)
    health = ["etcdctl", "--endpoints", clients, "endpoint", "health"]
    wait_for(lambda: subprocess.run(health, capture_output=True, check=False).returncode == 0, 20, "etcd")
    return etcd


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    folder = memory_folder()
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    own, _ = start_etcd(folder, OWN), start_etcd(folder, OTHER)
    cluster = Cluster(binary, 27100, n=2, url=f"etcd://127.0.0.1:{OWN},127.0.0.1:{OTHER}/test")
    primary = cluster.ready()

    def write_for(seconds: float) -> None:
        end = time.time() + seconds
        while time.time() < end:
            save(cluster, "old")
            time.sleep(0.05)

    write_for(1)
    if not is_control:
        own.terminate()
        own.wait()
        end = time.time() + 2
        while time.time() < end:
            if cluster.conn(primary)("SET", "balance", "old") == "OK":
                return True, "a write was acknowledged with no witness but the other etcd"
            time.sleep(0.05)
        if not says(cluster, primary, NO_WITNESS):
            return True, "writes are refused, and `status` does not say why"
        start_etcd(folder, OWN)
    write_for(5)
    # The folders come to rest.
    time.sleep(2.5)
    for i in 0, 1:
        copy(cluster, f"n{i}", f"old{i}")
    save(cluster, "new")
    time.sleep(4)
    print(cluster.cli("status", 0)[1])
    stop(cluster, 0, 1)
    for i in 0, 1:
        copy(cluster, f"old{i}", f"n{i}")
    start(cluster, 0, 1)
    value = wait_for(lambda: served(cluster, 1) or "lost data" in cluster.cli("status", 0)[1], 30, "outcome")
    strays = subprocess.check_output(["etcdctl", "--endpoints", f"127.0.0.1:{OTHER}", "get", "--prefix", "/"]).split()
    seen = "the cluster has stopped" if value is True else f"the cluster serves {value}"
    return value == b"old", f"{seen}. The other etcd holds {strays}"


main(scene)
