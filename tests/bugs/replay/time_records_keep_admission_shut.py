#!/usr/bin/env python3
# case: B123 mended
"""Two of three backups are behind a link that takes 1.3 s. They are fresh and serve reads, and the third saves every write at once.
Then a key expires. The primary logs the time every 10 ms until that key is swept, so those two always lag by 1.3 s, and admission
control takes no write. But the sweeper waits for admission too. So no write is ever taken again, though nobody is writing anything.
Should: writes are slowed to the pace of most backups, and expired keys are deleted.
usage: time_records_keep_admission_shut.py ABREAST [control]   (exit 1: the bug shows)
With `control` no key has a deadline."""

from cluster import *
from proxy import delayed, start_proxy

BASE, FAR = 23990, (2, 3)
delay = 0.0


class Proxied(Cluster):
    def start(s, i):
        options = ["--name", f"n{i}", "--dir", f"{s.dir}/n{i}", "--coordinator", s.url, "--memory", s.memory, "--threads", "2"]
        options += ["--listen", f"127.0.0.1:{BASE + i}", "--peer-listen", f"127.0.0.1:{BASE + (20 if i in FAR else 10) + i}"]
        s.p[i] = subprocess.Popen([s.bin, "node", *options], stderr=open(f"{s.dir}/n{i}.log", "ab"))


def main():
    global delay
    for i in FAR:
        start_proxy(BASE + 10 + i, BASE + 20 + i, delayed(lambda: delay), delayed(lambda: 0))
    cl = Proxied(sys.argv[1], BASE, n=4)
    if cl.ready() != 0:
        return 2
    client = cl.conn(0)
    options = lambda n: [] if sys.argv[2:] else ["PX", 4000 + 20 * n]
    client.pipe([["SET", f"session:{n}", "x", *options(n)] for n in range(200)])
    for delay in 0.65, 1.3:
        time.sleep(1.5)
    time.sleep(6)  # every deadline has passed
    replies, end = [], time.monotonic() + 15
    while time.monotonic() < end:
        replies.append(client("INCR", "counter"))
        time.sleep(0.2)
    taken = sum(not isinstance(reply, Err) for reply in replies)
    print(f"{taken} of {len(replies)} writes were taken in 15 s; the last got {replies[-1]}; DBSIZE {client('DBSIZE')}")
    print(cl.cli("status", 0)[1])
    return int(taken == 0)


sys.exit(main())
