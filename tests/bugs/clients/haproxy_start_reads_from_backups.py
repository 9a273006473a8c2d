#!/usr/bin/env python3
# case: B166 mended
# case: B166 mended -- leaderless
"""HAProxy takes every server to be up until its first check. So when it is started or reloaded, the write port of deploy/haproxy.cfg
deals its clients out to all the nodes, and backups serve them. No node fails.
Should: a reader of the write port misses no acknowledged write.
usage: haproxy_start_reads_from_backups.py ABREAST [control|leaderless] [CONFIG.cfg]   (exit 1: the bug shows; $HAPROXY names that program)
With `control` HAProxy is not reloaded. With `leaderless` no node passes its check, and the one that is checked last is a backup."""

import contextlib, re

import rewind
from rewind import *
from paths import ROOT

BASE, HTTP = 27560, 27590
SHIPPED = next((a for a in sys.argv if a.endswith(".cfg")), f"{ROOT}/deploy/haproxy.cfg")
acked, stale, answered, refused = [0], [], [0], [0]


class Watched(Cluster):
    def start(s, i):
        s.extra = ["--http-listen", f"127.0.0.1:{HTTP + i}"]
        super().start(i)


def write(cl, primary):
    c = cl.conn(primary)
    with contextlib.suppress(OSError):
        while not isinstance(count := c("INCR", "count"), Err):
            acked[0] = count


def read(cl):
    while not cl.done:
        with contextlib.suppress(OSError):
            c = Conn(6379, 2)
            for _ in range(20):
                least, value = acked[0], c("GET", "count")
                answered[0] += 1
                if not isinstance(value, Err) and int(value or 0) < least:
                    stale.append((least, value))
            refused[0] += str(c("SET", "other", 1)).startswith("READONLY")
        time.sleep(0.005)


def shows():
    cl = Watched(sys.argv[1], BASE, n=4)
    primary, is_leaderless = cl.ready(), "leaderless" in sys.argv
    threading.Thread(target=write, args=[cl, primary], daemon=True).start()
    node = lambda m: (primary + 1) % 4 if is_leaderless else int(m[1]) - 1
    at = lambda m: f"127.0.0.1:{BASE + node(m)} port {HTTP + node(m)}"
    open(path := f"{cl.dir}/haproxy.cfg", "w").write(re.sub(r"10\.0\.0\.(\d):7000", at, open(SHIPPED).read()))

    def haproxy(*more):
        program = os.environ.get("HAPROXY") or shutil.which("haproxy") or "/usr/sbin/haproxy"
        process = subprocess.Popen([program, "-db", "-f", path, *more], stderr=subprocess.DEVNULL)
        atexit.register(process.kill)
        return process

    current = haproxy()
    time.sleep(2)
    for _ in range(3):
        threading.Thread(target=read, args=[cl], daemon=True).start()
    for _ in range(5):
        before = len(stale), refused[0]
        if "control" not in sys.argv:
            current = haproxy("-sf", str(current.pid))
        time.sleep(2)
        print(f"{len(stale) - before[0]} stale reads and {refused[0] - before[1]} READONLY")
    print(f"{acked[0]} writes, {answered[0]} reads, stale: {stale[:5]}")
    assert acked[0] and current.poll() is None
    if is_leaderless:
        assert "serving as primary" not in cl.log((primary + 1) % 4, 10_000)
        return bool(answered[0])
    assert answered[0]
    return bool(stale)


judge(shows)
