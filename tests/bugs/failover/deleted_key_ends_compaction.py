#!/usr/bin/env python3
# case: B619 mended
"""An operator tries a new etcd with `etcdctl put foo bar`, and deletes the key a little later. From then on etcd holds
only Abreast's keys, but the primary remembers it as shared for as long as it runs, and never compacts it.
With one backup of two down, its watermarks fill the quota (2 MiB here), and the backup cannot start again.
Should: the nodes compact an etcd that is said to be dedicated. With `control` there is no such key.
usage: deleted_key_ends_compaction.py ABREAST [control]   (exit 1: the bug shows)"""

import atexit
import json
import shutil
import subprocess
import time

from cluster import Cluster
from scenes import main, memory_folder


def etcdctl(*words: str) -> subprocess.CompletedProcess[str]:
    return subprocess.run(["etcdctl", *words], capture_output=True, text=True)


def revision() -> int:
    return int(json.loads(etcdctl("get", "none", "-w", "json").stdout)["header"]["revision"])


def start_etcd(*options: str) -> None:
    folder = memory_folder()
    atexit.register(shutil.rmtree, folder, ignore_errors=True)
    atexit.register(subprocess.Popen(["etcd", "--data-dir", folder, *options], stderr=subprocess.DEVNULL).kill)
    assert any(etcdctl("get", "none").returncode == 0 for _ in range(6)), "etcd did not start"


def scene(binary: str, is_control: bool) -> tuple[bool, str]:
    start_etcd("--quota-backend-bytes", str(2 << 20))
    cl = Cluster(binary, 27320, n=3, url="etcd://127.0.0.1:2379/test", extra=["--etcd-dedicated"])
    assert cl.ready() == 0
    cl.kill(2)
    client = cl.conn(0)
    if not is_control:
        assert etcdctl("put", "foo", "bar").returncode == 0
    for count in range(17_000):
        assert client("SET", "key", count) == "OK"
        if count == 1500:
            assert etcdctl("del", "foo").returncode == 0
    alarms = etcdctl("alarm", "list").stdout.strip()
    cl.start(2)
    time.sleep(3)
    return "NOSPACE" in alarms, f"etcd's alarms: {alarms!r}\n{cl.cli('status', 0)[1]}"


main(scene)
