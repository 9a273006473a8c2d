# case: B358 mended
"""While etcd takes no changes, a backup that was once silent for a second never counts again.

Three nodes have no zones. etcd fills up, so it answers reads and refuses writes. Backup b is paused for 2 s, and
catches up: `status` shows it in the sync set, with no lag. Ten seconds later backup c is killed. The primary and b are
healthy, yet all reads and writes stop.

failover.md: "No write waits for the coordinator. While it is down, reads and writes go on, even if some backups fail."

With `control`, b is not paused.
"""

import os
import signal
import subprocess
import time

from zones_rig import HERE, Cluster, NoScene, main, wait_for

PATIENCE = 30


def fill_etcd() -> None:
    command = ["etcdctl", "--endpoints", f"{HERE}:2379", "put", "another-application"]
    for _ in range(50):
        put = subprocess.run(command, input=b"x" * 500_000, capture_output=True, env={**os.environ, "ETCDCTL_API": "3"})
        if b"space exceeded" in put.stderr:
            return
    raise NoScene("etcd did not fill up")


def scene(binary: str, control: bool) -> tuple[object, str]:
    os.environ["ETCD_QUOTA_BACKEND_BYTES"] = str(4 << 20)
    cluster = Cluster(binary, dict.fromkeys("abc"), etcd=True)
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    fill_etcd()
    time.sleep(3)
    if not control:
        cluster.nodes["b"].send_signal(signal.SIGSTOP)
        time.sleep(2)
        cluster.nodes["b"].send_signal(signal.SIGCONT)
    time.sleep(10)
    cluster.settle()
    print(f"before c is killed:\n{cluster.status('a')}")
    cluster.kill("c")
    time.sleep(1)
    if wait_for(cluster.primary, PATIENCE):
        return False, "writes went on with a and b"
    print(f"afterwards:\n{cluster.status('a')}")
    write, read = cluster.ask("a", "SET", "probe", 1), cluster.ask("a", "GET", "probe", timeout=3)
    return True, f"a and b are healthy, but took no write for {PATIENCE} s. SET: {write}. GET: {read}"


main(scene)
