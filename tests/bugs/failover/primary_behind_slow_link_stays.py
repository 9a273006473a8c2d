#!/usr/bin/env python3
# case: B112 mended
# case: B112 mended -- growing
# case: B112 mended -- elected
"""What is sent to the primary takes 0.6 s to arrive, as on a congested link. The three backups are sound and reach each other.
No heartbeat is confirmed within the lease's 0.5 s, so the primary serves nothing and vouches for nobody, and every backup goes stale.
But its answers keep coming, so no backup calls an election, and it has none of the ailments for which a leader gives way.
No node takes a read or a write for as long as the delay lasts. `status` names no trouble, and `switchover` is refused.
Should: a backup takes over within seconds, as it does if that link is cut altogether.
usage: primary_behind_slow_link_stays.py ABREAST [control|growing|elected]   (exit 1: the bug shows)
With `control` the delay is 1.5 s at once, which looks like silence. With `growing` it rises to 1.5 s in small steps.
With `elected` the slow link is a backup's, and that one is handed the role."""

from cluster import *
from proxy import delayed, start_proxy

MODE = (sys.argv[2:] or [""])[0]
BASE, FAR, PATIENCE = 23900, 2 if MODE == "elected" else 0, 15
delay = 0.0


class Proxied(Cluster):
    def start(s, i):
        options = ["--name", f"n{i}", "--dir", f"{s.dir}/n{i}", "--coordinator", s.url, "--memory", s.memory, "--threads", "2"]
        options += ["--listen", f"127.0.0.1:{BASE + i}", "--peer-listen", f"127.0.0.1:{BASE + (20 if i == FAR else 10 + i)}"]
        s.p[i] = subprocess.Popen([s.bin, "node", *options], stderr=open(f"{s.dir}/n{i}.log", "ab"))


def main():
    global delay
    start_proxy(BASE + 10 + FAR, BASE + 20, delayed(lambda: delay), delayed(lambda: 0))
    cl = Proxied(sys.argv[1], BASE, n=4)
    if cl.ready() != 0:
        return 2
    time.sleep(1)
    for delay in {"control": [1.5], "growing": [0.5, 1.0, 1.5]}.get(MODE, [0.6]):
        time.sleep(2)
    if MODE == "elected":
        print("switchover:", cl.cli("switchover", 0, "--to", f"n{FAR}")[1])
    if (primary := cl.primary(PATIENCE)) is not None:
        print(f"n{primary} takes writes")
        return 0
    print(f"no node has taken a write for {PATIENCE} s. Reads:", *(cl.conn(i)("GET", "x") for i in range(4)), sep="\n  ")
    print(cl.cli("status", 1)[1], cl.cli("switchover", 1)[1], sep="\n")
    return 1


sys.exit(main())
