# case: B591 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""B460 again: the last report of a node that halts over a rolled-back etcd lets the others serve the old data.

etcd's disk is snapshotted while a and b serve. b is frozen, c rejoins and becomes the primary of epoch 2, and 100
writes are acknowledged. c is frozen, a loses its disk, and etcd is rolled back. b wakes, and a is restarted a few
times, which takes the old value's version past c's. The two rightly wait for c. c wakes, sees that etcd has gone
back, and halts. But as it does, it reports that it has no leader. b counts that as a member without objection, and
serves without the writes.

It is a race, which shows in about four runs of five.
With `control`, c is restarted instead of woken, and the cluster goes on waiting.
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


def freeze(cluster: Cluster, name: str) -> None:
    cluster.nodes[name].send_signal(signal.SIGSTOP)
    cluster.cut(name, set("abc") - {name})


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abc"), etcd=True)
    if cluster.settle() != "a":
        raise NoScene("a is not the primary")
    cluster.cut("c", "ab")
    time.sleep(3)
    cluster.etcd.send_signal(signal.SIGSTOP)
    sh(f"cd {cluster.dir} && cp -a --sparse=always etcd old-etcd")
    cluster.etcd.send_signal(signal.SIGCONT)

    cluster.nodes["b"].send_signal(signal.SIGSTOP)
    cluster.heal()
    cluster.cut("b", "ac")
    wait_for(lambda: cluster.cli("switchover", "a", "--to", "c")[0] == 0, 30, "switchover")
    client = cluster.conn(wait_for(lambda: cluster.primary("c"), 20, "primary"))
    if [client("INCR", "counter") for _ in range(WRITES)][-1] != WRITES:
        raise NoScene("a write was refused")
    time.sleep(2)

    freeze(cluster, "c")
    cluster.kill("a")
    cluster.etcd.kill()
    cluster.etcd.wait()
    sh(f"cd {cluster.dir} && rm -r a etcd && mv old-etcd etcd")
    cluster.start_etcd()
    time.sleep(5)
    cluster.heal()
    cluster.cut("c", "ab")
    cluster.nodes["b"].send_signal(signal.SIGCONT)
    time.sleep(1)
    starts = version(cluster, "c") - version(cluster, "b") + 2
    for _ in range(starts):
        cluster.kill("a")
        cluster.start("a")
        wait_for(lambda: cluster.facts("a").get("members"), 10, "start of a")
        time.sleep(1)
    if cluster.primary("ab"):
        raise NoScene("they did not wait for c")

    if control:
        cluster.kill("c")
        cluster.start("c")
    cluster.heal()
    # Without this, b learns too soon in about a third of the runs that c's process has ended.
    for name in "ab":
        cluster.rule("c", name, "tcp flags & (fin | rst) != 0 drop")
    cluster.etcd.send_signal(signal.SIGSTOP)  # So that c reaches the others before it does etcd.
    cluster.nodes["c"].send_signal(signal.SIGCONT)
    time.sleep(1.2)
    cluster.etcd.send_signal(signal.SIGCONT)
    seen = set()
    for _ in range(300):
        value = cluster.ask("b", "GET", "counter")
        if not isinstance(value, Err):
            seen.add(value)
        time.sleep(0.02)
    said = f"after {WRITES} acknowledged INCRs and {starts} starts of a, b served {seen or 'nothing'}"
    return None in seen, f"{said}; the primary is {cluster.primary()}"


main(scene)
