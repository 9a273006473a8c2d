# case: B644 mended
"""Two stale nodes serve old data from a rolled-back etcd, although they hear a member that reports a later epoch.

etcd's disk is snapshotted while c is cut off. c rejoins, b is frozen, and d is cut off from everything. c becomes the
primary, and 100 writes are acknowledged on c and a. c is cut off from etcd, a loses its disk, and etcd is rolled back.
a is started a few times, which takes the old value's version past c's. All four nodes then hear each other, and
`status` on b shows c's later epoch. Once b and d reach etcd, they elect a primary and serve without the writes.

With `control`, d is frozen like b instead of being cut off, and the cluster waits.
"""

import re
import signal
import time
from pathlib import Path

from zones_rig import Cluster, Err, NoScene, main, sh, wait_for

WRITES = 100


def version(cluster: Cluster, name: str) -> int:
    text = Path(f"{cluster.dir}/{name}/coordinator.json").read_text()
    return max(int(number) for number in re.findall(r'"version":\s*(\d+)', text))


def cut_from_etcd(cluster: Cluster, name: str) -> None:
    sh("nft -f -", "add chain ip cuts etcd { type filter hook input priority 0; }\n")
    sh(f"nft add rule ip cuts etcd ip saddr {cluster.host(name)} tcp dport 2379 reject with tcp reset")


def await_sync_set(cluster: Cluster, names: str) -> None:
    def sync_set() -> set[str]:
        return {it["name"] for it in cluster.facts("a").get("members", []) if it["in_sync_set"]}

    wait_for(lambda: sync_set() == set(names), 20, f"sync set of {names}")


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abcd"), etcd=True)
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    cluster.nodes["c"].send_signal(signal.SIGSTOP)
    await_sync_set(cluster, "abd")
    time.sleep(1)
    cluster.etcd.send_signal(signal.SIGSTOP)
    sh(f"cd {cluster.dir} && cp -a --sparse=always etcd old-etcd")
    cluster.etcd.send_signal(signal.SIGCONT)

    frozen = "bd" if control else "b"
    cluster.cut("bd", "ac")
    for name in "bd":
        cut_from_etcd(cluster, name)
    for name in frozen:
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    cluster.nodes["c"].send_signal(signal.SIGCONT)
    await_sync_set(cluster, "ac")
    wait_for(lambda: cluster.cli("switchover", "a", "--to", "c")[0] == 0, 30, "switchover")
    client = cluster.conn(wait_for(lambda: cluster.primary("c"), 20, "primary"))
    if [client("INCR", "counter") for _ in range(WRITES)][-1] != WRITES:
        raise NoScene("a write was refused")
    time.sleep(1)

    sh("nft -f -", "table ip lasting { chain etcd { type filter hook input priority 0; }; }\n")
    sh(f"nft add rule ip lasting etcd ip saddr {cluster.host('c')} tcp dport 2379 drop")
    cluster.cut("c", "a")
    cluster.kill("a")
    cluster.etcd.kill()
    cluster.etcd.wait()
    sh(f"cd {cluster.dir} && rm -r a etcd && mv old-etcd etcd")
    cluster.start_etcd()
    time.sleep(3)
    starts = version(cluster, "c") - version(cluster, "b") + 1
    for _ in range(starts):
        cluster.kill("a")
        cluster.start("a")
        wait_for(lambda: cluster.facts("a").get("members"), 10, "start of a")
        time.sleep(0.5)
    # b and d get the old value's new version from a, and then meet c.
    cluster.etcd.send_signal(signal.SIGSTOP)
    cluster.nodes["c"].send_signal(signal.SIGSTOP)
    cluster.nodes["d"].send_signal(signal.SIGSTOP)  # Only while the rules change.
    cluster.heal()
    cluster.cut("c", "abd")
    for name in "bcd":
        cluster.nodes[name].send_signal(signal.SIGCONT)
    wait_for(lambda: all(version(cluster, name) == version(cluster, "a") for name in "bd"), 20, "news from a")
    cluster.heal()
    for name in "abd":
        wait_for(lambda: re.search(r"^c +\S+ +\w+ +2 ", cluster.status(name), re.M), 20, "report of c")  # noqa: B023
    time.sleep(2)
    cluster.etcd.send_signal(signal.SIGCONT)

    seen = set()
    for _ in range(400):
        seen |= {it for it in (cluster.ask(name, "GET", "counter") for name in "bd") if not isinstance(it, Err)}
        time.sleep(0.02)
    said = f"after {WRITES} acknowledged INCRs and {starts} starts of a, b and d served {seen or 'nothing'}"
    return None in seen, f"{said}; the primary is {cluster.primary()}"


main(scene)
