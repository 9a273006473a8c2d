#!/usr/bin/env python3
# case: B558 mended
"""The cluster shares a healthy etcd that holds just over 1 GiB, of a quota of 8 GiB. One backup of three is down.
A client writes every 2 s. Such an etcd is to be given one watermark a second, which would do for that. But the primary
sleeps for a second before each, however long ago the last was. So each write waits 0.5 s, and then has no witness.
Should: those writes take milliseconds. With `control` etcd holds little. It needs about 2 GiB of memory.
usage: large_etcd_delays_each_write.py ABREAST [control]   (exit 1: the bug shows)"""

import statistics
import subprocess
import time

from zones_rig import HERE, Cluster, main


class LargeEtcd(Cluster):
    def start_etcd(self) -> None:
        clients = f"http://{HERE}:2379"
        options = ["--listen-client-urls", clients, "--advertise-client-urls", clients]
        options += ["--quota-backend-bytes", str(8 << 30)]
        self.etcd = self.spawn("etcd", ["etcd", "--data-dir", f"{self.dir}/etcd", *options])


def etcdctl(*words: str, text: str = "") -> str:
    command = ["etcdctl", "--endpoints", f"{HERE}:2379", "--command-timeout", "30s", *words]
    return subprocess.check_output(command, input=text, text=True)


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    cluster = LargeEtcd(binary, dict.fromkeys("abc"), etcd=True)
    for key in range(20):
        etcdctl("put", f"/other/{key}", text="x" * (1 << 20))
    for _ in range(0 if is_control else 52):
        etcdctl("txn", text="\n" + "".join(f"put /other/{key} --ignore-value\n" for key in range(20)) + "\n\n")
    primary = cluster.settle()
    cluster.kill("b" if primary == "c" else "c")
    client = cluster.conn(primary)
    # The primary looks at etcd's size after 1,000 watermarks.
    for _ in range(1100):
        client("INCR", "likes")
    time.sleep(2)
    times = []
    for _ in range(5):
        time.sleep(2)
        began = time.monotonic()
        assert client("SET", "key", "value") == "OK"
        times.append(round((time.monotonic() - began) * 1000))
    return statistics.median(times) > 400, f"the writes took {times} ms"


main(scene)
