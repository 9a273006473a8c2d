# case: B710 mended
"""A failover never happens while the survivors stall for 1 s after each 1.3 s, if two members are away.

B646 makes such a failover wait for 1.5 s after a node's last break, and every stall begins that wait again.
With `control`, the nodes run for 2 s between stalls.
usage: repeated_stalls_stop_failover.py ABREAST [control]   (exit 1: the bug shows)"""

import signal
import time

from zones_rig import Cluster, main, wait_for

STALL, ROUNDS = 1.0, 8


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, dict.fromkeys("abcde"), etcd=True)
    primary = cluster.settle()
    *survivors, away = [name for name in "abcde" if name != primary]
    cluster.kill(away)
    primary = cluster.settle()
    served = 0
    for _ in range(ROUNDS):
        for name in survivors:
            cluster.nodes[name].send_signal(signal.SIGSTOP)
        if cluster.alive(primary):
            cluster.kill(primary)
        time.sleep(STALL)
        for name in survivors:
            cluster.nodes[name].send_signal(signal.SIGCONT)
        end = time.time() + (2 if control else 1.3)
        served += bool(wait_for(lambda: cluster.primary(survivors), end - time.time() - 0.1))
        time.sleep(max(0, end - time.time()))
    later = wait_for(cluster.primary, 10)
    return not served, f"writes were saved after {served} of {ROUNDS} stalls; once they had ended, by {later}"


main(scene)
