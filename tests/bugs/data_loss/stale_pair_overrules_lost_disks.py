# case: B646 mended
"""B582 again: beside two stale nodes, members that are known to have lost data no longer stop a rolled-back cluster.

etcd's disk is snapshotted, and c's folder copied, while c is outside the sync set. c rejoins, b is frozen, and d is cut
off from everything. 100 writes are acknowledged on c and a. etcd is rolled back, a comes back empty, and c on the copy,
which it notices. No member is away, and two say that they have lost data. Yet b and d serve without the writes.

With `control`, d is frozen like b instead of being cut off, and the cluster waits.
"""

import signal
import time

from zones_rig import Cluster, Err, NoScene, main, sh, wait_for

WRITES = 100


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
    sh(f"cd {cluster.dir} && cp -a --sparse=always etcd old-etcd && cp -a c old-c")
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

    cluster.kill("a", "c")
    cluster.etcd.kill()
    cluster.etcd.wait()
    sh(f"cd {cluster.dir} && rm -r a c etcd && mv old-etcd etcd && mv old-c c")
    cluster.start_etcd()
    cluster.start("a")
    cluster.start("c")
    time.sleep(5)
    for name in "bd":
        cluster.nodes[name].send_signal(signal.SIGCONT)
    cluster.heal()
    seen = set()
    for _ in range(400):
        seen |= {it for it in (cluster.ask(name, "GET", "counter") for name in "bd") if not isinstance(it, Err)}
        time.sleep(0.02)
    said = f"after {WRITES} acknowledged INCRs, b and d served {seen or 'nothing'}"
    return None in seen, f"{said}; the primary is {cluster.primary()}"


main(scene)
