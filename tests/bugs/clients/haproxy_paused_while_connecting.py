#!/usr/bin/env python3
# case: B200 mended
"""HAProxy is paused for under 2 s while clients are connecting, and meanwhile there is a switchover. A client whose server it had chosen but not yet called
is connected to the old primary when it wakes, and is served as a backup's for as long as it stays.
Should: a reader of the write port misses no acknowledged write.
usage: SCRIPT ABREAST [control] [CONFIG.cfg]   (exit 1: the bug shows). With `control` HAProxy is not paused."""

import contextlib, multiprocessing, re

import rewind
from rewind import *
from paths import ROOT

BASE, HTTP = 27560, 27590
SHIPPED = next((a for a in sys.argv if a.endswith(".cfg")), f"{ROOT}/deploy/haproxy.cfg")
acked, stale, answered = (multiprocessing.RawArray("q", 1) for _ in range(3))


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
    """One request on each connection. One that has reached a backup stays, as a pool's would."""
    signal.signal(signal.SIGTERM, signal.SIG_DFL)
    while not cl.done:
        with contextlib.suppress(OSError):
            c = Conn(6379, 5)
            answered[0] += 1
            if isinstance(c("GET", "count"), Err) or c("ROLE")[0] == b"master":
                continue
            for _ in range(300):
                least, value = acked[0], c("GET", "count")
                if not isinstance(value, Err) and int(value or 0) < least:
                    stale[0] += 1


def shows():
    cl = Watched(sys.argv[1], BASE, n=4)
    cl.ready()
    at = lambda m: f"127.0.0.1:{BASE + int(m[1]) - 1} port {HTTP + int(m[1]) - 1}"
    open(path := f"{cl.dir}/haproxy.cfg", "w").write(re.sub(r"10\.0\.0\.(\d):7000", at, open(SHIPPED).read()))
    haproxy = subprocess.Popen([shutil.which("haproxy") or "/usr/sbin/haproxy", "-db", "-f", path], stderr=subprocess.DEVNULL)
    atexit.register(haproxy.kill)
    time.sleep(2)
    for reader in [multiprocessing.get_context("fork").Process(target=read, args=[cl], daemon=True) for _ in range(8)]:
        reader.start(), atexit.register(reader.kill)
    threading.Thread(target=write, args=[cl], daemon=True).start()
    for _ in range(int(os.environ.get("ROUNDS", 12))):
        before, old = stale[0], cl.ready()
        if "control" not in sys.argv:
            haproxy.send_signal(signal.SIGSTOP)
        cl.cli("switchover", old)
        time.sleep(1.7)
        haproxy.send_signal(signal.SIGCONT)
        time.sleep(1.2)
        print(stale[0] - before, "stale reads", flush=True)
        if stale[0] and "ROUNDS" not in os.environ:
            break
    print(f"{acked[0]} writes, {answered[0]} connections, {stale[0]} stale reads")
    assert acked[0] and answered[0] > 100 and haproxy.poll() is None
    return stale[0] > 0


judge(shows)
