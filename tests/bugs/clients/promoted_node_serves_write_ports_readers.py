#!/usr/bin/env python3
# case: B149 mended
"""A balancer has found n0 to be the primary. The role is handed to n1 and straight back, before the balancer has dropped n0.
As a backup n0 turns the balancer's clients away. But once it is named to lead again it serves them, though it is still a backup and lacks n1's last writes.
Should: a reader of the write port misses no acknowledged write. The script plays the balancer: it asks `/primary`, and sends readers to n0 for a second.
Timed: n1's last writes must reach n0 late, so there are many rounds. With `control` the role comes back only after that second.
usage: promoted_node_serves_write_ports_readers.py ABREAST [control]   (exit 1: the bug shows)"""

import contextlib, urllib.request

from rewind import *

HTTP, ROUNDS = 27540, 40
acked, listed_until, stale, answered = [0], [0], [], [0]


class Watched(Cluster):
    def start(s, i):
        s.extra = ["--http-listen", f"127.0.0.1:{HTTP + i}"]
        super().start(i)


def write(cl):
    """Straight to n1, as a client of the Sentinels would."""
    while not cl.done:
        with contextlib.suppress(OSError):
            c = cl.conn(1)
            while not isinstance(count := c("INCR", "count"), Err):
                acked[0] = count
        time.sleep(0.001)


def read(cl):
    while not cl.done:
        with contextlib.suppress(OSError):
            least, value = acked[0], cl.conn(0)("GET", "count")
            if not isinstance(value, Err) and time.time() < listed_until[0]:
                answered[0] += 1
                if int(value or 0) < least:
                    stale.append((least, value))
        time.sleep(0.001)


def switch(cl, source, target):
    end = time.time() + 30
    while cl.cli("switchover", source, "--to", f"n{target}")[0] != 0:
        assert time.time() < end


def shows():
    cl = Watched(sys.argv[1], 27520, n=3)
    assert cl.ready() == 0
    for work in [write, read, read, read]:
        threading.Thread(target=work, args=[cl], daemon=True).start()
    for _ in range(ROUNDS):
        time.sleep(0.1)
        asked = time.time()
        with contextlib.suppress(OSError):
            urllib.request.urlopen(f"http://127.0.0.1:{HTTP}/primary", timeout=5).close()
            listed_until[0] = asked + 1
        switch(cl, 0, 1)
        time.sleep(1 if "control" in sys.argv else 0.02)
        switch(cl, 1, 0)
        if stale:
            break
    print(f"{acked[0]} writes, {answered[0]} reads, stale: {stale[:5]}")
    assert acked[0] and answered[0]
    return bool(stale)


judge(shows)
