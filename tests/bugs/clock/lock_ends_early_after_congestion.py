#!/usr/bin/env python3
# case: B109 mended
# case: B165 mended -- behind moved
"""What is sent to one node takes 0.35 s to arrive, as on a congested link, and that node becomes the primary. Its lease holds.
Every reading of a peer's clock is that late, so its cluster clock lags by as much, and it sets deadlines by that clock.
When the congestion ends, the clock steps forward, and a lock of 2 s has a second holder after 1.65 s. All clocks are right.
Should: no key goes more than 250 ms early, across failovers too.
usage: lock_ends_early_after_congestion.py ABREAST [control | behind [moved]]   (exit 1: the bug shows)
With `control` the congestion does not end. With `behind` that node's wall clock is 0.35 s behind too, which needs gcc.
With `moved` the role then moves on."""

from cluster import *
import queue
from shim import built

BASE, FAR, TTL = 23870, 2, 2.0
delay = 0.0
LATE_CLOCK = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) {
        struck();
        long nanos = time->tv_sec * 1000000000L + time->tv_nsec - 350000000L;
        time->tv_sec = nanos / 1000000000L, time->tv_nsec = nanos % 1000000000L;
    }
    return result;
}
"""


def carry(source, target, is_delayed):
    chunks = queue.Queue()

    def deliver():
        try:
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                target.sendall(chunk[1])
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    threading.Thread(target=deliver, daemon=True).start()
    try:
        while data := source.recv(1 << 16):
            chunks.put((time.monotonic() + delay * is_delayed, data))
    except OSError:
        pass
    chunks.put((0, b""))


def proxy(listener):
    while True:
        caller = listener.accept()[0]
        try:
            node = socket.create_connection(("127.0.0.1", BASE + 20))
        except OSError:
            caller.close()
            continue
        for ends in (caller, node, True), (node, caller, False):
            ends[1].setsockopt(6, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=ends, daemon=True).start()


class Proxied(Cluster):
    def start(s, i):
        options = ["--name", f"n{i}", "--dir", f"{s.dir}/n{i}", "--coordinator", s.url, "--memory", s.memory, "--threads", "2"]
        options += ["--listen", f"127.0.0.1:{BASE + i}", "--peer-listen", f"127.0.0.1:{BASE + (20 if i == FAR else 10 + i)}"]
        env = dict(os.environ)
        if i == FAR and "behind" in sys.argv:
            env["LD_PRELOAD"] = built(LATE_CLOCK)
        s.p[i] = subprocess.Popen([s.bin, "node", *options], env=env, stderr=open(f"{s.dir}/n{i}.log", "ab"))


def main():
    global delay
    threading.Thread(target=proxy, args=[socket.create_server(("127.0.0.1", BASE + 10 + FAR))], daemon=True).start()
    cl = Proxied(sys.argv[1], BASE, n=3)
    cl.ready()
    delay = 0.35
    time.sleep(8)  # until the node has stopped waiting for its peers to bear its clock out
    cl.cli("switchover", 0, "--to", f"n{FAR}")
    if cl.primary() != FAR:
        return 2
    client = cl.conn(FAR)
    for _ in range(100):
        sent = time.monotonic()
        if (reply := client("SET", "lock", "first", "NX", "PX", int(TTL * 1000))) == "OK":
            break
        time.sleep(0.05)
    else:
        print(f"no deadline is set meanwhile: {reply}")
        return 0 if str(reply).startswith("TRYAGAIN") else 2
    delay *= "control" in sys.argv
    if "moved" in sys.argv:
        if cl.cli("switchover", 0, "--to", "n0")[0] != 0:
            return 2
        client = cl.conn(0)
    while client("SET", "lock", "second", "NX") != "OK":
        time.sleep(0.005)
    lasted = time.monotonic() - sent
    print(f"a lock of {TTL} s had a second holder after {lasted:.2f} s")
    return int(lasted < TTL - 0.25)


sys.exit(main())
