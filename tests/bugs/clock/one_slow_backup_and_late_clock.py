#!/usr/bin/env python3
# case: B178 mended
"""What ONE backup sends to the primary takes 1 s, and the other backup's wall clock is 1 s behind. The lease holds, and the role never
moves. The primary slews back to the median, sets deadlines, and steps when the link clears: a lock of 2 s has a second holder after 1 s.
Should: no key goes more than 250 ms early. B165 is said to be left only if the role moves, and for up to 0.5 s.
usage: one_slow_backup_and_late_clock.py ABREAST [stays | right | primary] [DELAY]   (exit 1: the bug shows; needs gcc and ss)
Controls: with `stays` the link does not clear, with `right` all clocks are right. With `primary` the late clock is the primary's."""

from cluster import *
import queue, re
from shim import built

BASE, TTL, delay, cl = 23870, 2.0, 0.0, None
DELAY = float(sys.argv[-1]) if sys.argv[-1][0].isdigit() else 1.0
LATE = 0 if "primary" in sys.argv else 2
CLOCK = r"""
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) {
        struck();
        long nanos = time->tv_sec * 1000000000L + time->tv_nsec - %dL;
        time->tv_sec = nanos / 1000000000L, time->tv_nsec = nanos %% 1000000000L;
    }
    return result;
}
""" % (DELAY * 1e9)
pids = {}


def carry(source, target, is_delayed):
    chunks = queue.Queue()

    def deliver():
        try:
            while (chunk := chunks.get())[1]:
                while is_delayed and time.monotonic() < chunk[0] + delay:
                    time.sleep(0.003)
                target.sendall(chunk[1])
            target.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

    threading.Thread(target=deliver, daemon=True).start()
    try:
        while data := source.recv(1 << 16):
            chunks.put((time.monotonic(), data))
    except OSError:
        pass
    chunks.put((0, b""))


def connect(caller, port):
    try:
        node = socket.create_connection(("127.0.0.1", BASE + 20))
    except OSError:
        return caller.close()
    owner = subprocess.run(["ss", "-tnp", f"sport = :{port}"], capture_output=True, text=True).stdout
    for ends in (caller, node, f"pid={pids.get(1)}," in owner), (node, caller, False):
        ends[1].setsockopt(6, socket.TCP_NODELAY, 1)
        threading.Thread(target=carry, args=ends, daemon=True).start()


def proxy(listener):
    while True:
        caller, (_, port) = listener.accept()
        threading.Thread(target=connect, args=(caller, port), daemon=True).start()


class Proxied(Cluster):
    def start(s, i):
        options = ["--name", f"n{i}", "--dir", f"{s.dir}/n{i}", "--coordinator", s.url, "--memory", s.memory, "--threads", "2"]
        options += ["--listen", f"127.0.0.1:{BASE + i}", "--peer-listen", f"127.0.0.1:{BASE + (10 + i if i else 20)}"]
        env = dict(os.environ)
        if i == LATE and "right" not in sys.argv:
            env["LD_PRELOAD"] = built(CLOCK)
        s.p[i] = subprocess.Popen([s.bin, "node", *options], env=env, stderr=open(f"{s.dir}/n{i}.log", "ab"))
        pids[i] = s.p[i].pid


def main():
    global delay
    threading.Thread(target=proxy, args=[socket.create_server(("127.0.0.1", BASE + 10))], daemon=True).start()
    cl = Proxied(sys.argv[1], BASE, n=3)
    if cl.ready() != 0:
        cl.cli("switchover", 0, "--to", "n0")
    assert cl.ready() == 0
    time.sleep(2)
    terms = cl.log(0, 1000).count("no longer leading")
    for step in range(1, 21):  # the congestion builds up
        delay = DELAY * step / 20
        time.sleep(0.1)
    time.sleep(20 * DELAY + 2)
    client = cl.conn(0)
    for _ in range(100):
        sent, wall = time.monotonic(), time.time()
        if (reply := client("SET", "lock", "first", "NX", "PX", int(TTL * 1000))) == "OK":
            break
        time.sleep(0.05)
    else:
        print(f"no deadline is set meanwhile: {reply}")
        return 0 if str(reply).startswith("TRYAGAIN") else 2
    print(f"the cluster's clock lags by {wall + TTL - client('PEXPIRETIME', 'lock') / 1000:.2f} s")
    delay *= "stays" in sys.argv
    while client("SET", "lock", "second", "NX") != "OK":
        time.sleep(0.005)
    lasted = time.monotonic() - sent
    print(f"a lock of {TTL} s had a second holder after {lasted:.2f} s")
    assert cl.log(0, 1000).count("no longer leading") == terms, "the role moved"
    return int(lasted < TTL - 0.25)


try:
    code = main()
except Exception as error:
    print("could not set the scene:", repr(error))
    code = 2
sys.exit(code)
