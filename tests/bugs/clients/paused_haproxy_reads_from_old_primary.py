#!/usr/bin/env python3
# case: B200 mended
"""HAProxy is paused for 2 s, and meanwhile there is a switchover. When it wakes it still sends the write port's clients to the old primary,
which has forgotten the balancer after 1.5 s and serves them as a backup.
Should: a reader of the write port misses no acknowledged write.
usage: SCRIPT ABREAST [control] [CONFIG.cfg]   (exit 1: the bug shows). With `control` HAProxy is not paused."""

import contextlib, re

import rewind
from rewind import *
from paths import ROOT

BASE, HTTP = 27560, 27590
SHIPPED = next((a for a in sys.argv if a.endswith(".cfg")), f"{ROOT}/deploy/haproxy.cfg")
acked, stale, answered = [0], [], [0]


class Watched(Cluster):
    def start(s, i):
        s.extra = ["--http-listen", f"127.0.0.1:{HTTP + i}"]
        super().start(i)


def write(cl):
    while not cl.done:
        with contextlib.suppress(OSError):
            c = cl.conn(cl.primary())
            while not isinstance(count := c("INCR", "count"), Err):
                acked[0] = count


def read(cl):
    while not cl.done:
        with contextlib.suppress(OSError):
            c = Conn(6379, 5)
            for _ in range(50):
                least, value = acked[0], c("GET", "count")
                answered[0] += 1
                if not isinstance(value, Err) and int(value or 0) < least:
                    stale.append((least, value))
        time.sleep(0.005)


def shows():
    cl = Watched(sys.argv[1], BASE, n=4)
    cl.ready()
    at = lambda m: f"127.0.0.1:{BASE + int(m[1]) - 1} port {HTTP + int(m[1]) - 1}"
    open(path := f"{cl.dir}/haproxy.cfg", "w").write(re.sub(r"10\.0\.0\.(\d):7000", at, open(SHIPPED).read()))
    haproxy = subprocess.Popen([shutil.which("haproxy") or "/usr/sbin/haproxy", "-db", "-f", path], stderr=subprocess.DEVNULL)
    atexit.register(haproxy.kill)
    time.sleep(2)
    for job in (write, read, read, read):
        threading.Thread(target=job, args=[cl], daemon=True).start()
    for _ in range(5):
        before, old = len(stale), cl.ready()
        if "control" not in sys.argv:
            haproxy.send_signal(signal.SIGSTOP)
        cl.cli("switchover", old)
        time.sleep(2)
        haproxy.send_signal(signal.SIGCONT)
        time.sleep(2)
        print(len(stale) - before, "stale reads")
    print(f"{acked[0]} writes, {answered[0]} reads, stale: {stale[:5]}")
    assert acked[0] and answered[0] > 1000 and haproxy.poll() is None
    return bool(stale)


judge(shows)
