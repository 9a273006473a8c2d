# case: B581 mended
# nodes may exit: they halt if the coordinator's value is older than theirs, or of another history
"""B88 again: a clone's folder with a later epoch bears itself out, so `accept-loss` needs no `--unchecked`.

A clone of the cluster has had a few changes of primary. The true cluster's etcd loses its data, and `abreast recover`
is run on a's true folder. a stays away, b has lost its disk, and c is started on the clone's folder by mistake.
Neither the folder that `recover` read nor another member has c's epoch, so the manual says that `accept-loss` refuses
and names c. But c's start amends the recovered value with its own copy, whose epoch id then passes for the one that
`recover` read.

With `control`, the true cluster has had the changes of primary instead, and `accept-loss` refuses.
"""

import signal
import time

from zones_rig import Cluster, NoScene, main, sh, wait_for


def stop(cluster: Cluster) -> None:
    for name in "abc":
        cluster.nodes[name].send_signal(signal.SIGSTOP)
    cluster.kill(*"abc")
    cluster.etcd.kill()
    cluster.etcd.wait()


def live(cluster: Cluster, value: str, switchovers: int) -> None:
    cluster.start_etcd()
    for name in "abc":
        cluster.start(name)
    for _ in range(switchovers):
        cluster.cli("switchover", cluster.settle())
    if cluster.ask(cluster.settle(), "SET", "whose", value, timeout=5) != "OK":
        raise NoScene("a write was refused")
    time.sleep(1)
    stop(cluster)


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abc"), etcd=True)
    cluster.settle()
    stop(cluster)
    # The hard links make it stand for a block-level snapshot.
    sh(
        f"cd {cluster.dir} && mkdir true && cp -a a b c etcd true"
        " && for n in a b c; do ln -f $n/seen.json true/$n; done"
    )
    live(cluster, "the clone's", 0 if control else 3)
    sh(f"cd {cluster.dir} && mv c clone && rm -r a b etcd && mv true/* .")
    live(cluster, "the true one", 3 if control else 0)

    sh(f"cd {cluster.dir} && rm -r b c etcd && mv clone c")
    cluster.start_etcd()
    cluster.recover("a")
    cluster.start("b")
    cluster.start("c")
    time.sleep(7)
    code, said = cluster.cli("accept-loss", "b", "--yes")
    if code and "--unchecked c" in said:
        return False, "accept-loss refused, and named c"
    value = cluster.ask(wait_for(cluster.primary, 15, f"primary after: {said}"), "GET", "whose", timeout=5)
    return value == b"the clone's", f"after a plain accept-loss, GET gives {value}"


main(scene)
