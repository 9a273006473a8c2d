"""A cluster whose links can each be slowed or cut, and whose wall clocks can be set behind. It needs gcc."""

from cluster import *
import queue
from shim import built

SHIM = r"""
#include <netinet/in.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
int clock_gettime(clockid_t clock, struct timespec *time) {
    int result = syscall(SYS_clock_gettime, clock, time);
    if (clock == CLOCK_REALTIME) {
        long nanos = time->tv_sec * 1000000000L + time->tv_nsec - LATE;
        time->tv_sec = nanos / 1000000000L, time->tv_nsec = nanos % 1000000000L;
    }
    return result;
}
int connect(int fd, const struct sockaddr *to, socklen_t len) {
    if (to->sa_family != AF_INET) return syscall(SYS_connect, fd, to, len);
    struct sockaddr_in in = *(struct sockaddr_in *)to;
    int peer = ntohs(in.sin_port) - BASE - 10;
    if (peer >= 0 && peer < 10) struck(), in.sin_port = htons(BASE + 100 + 10 * ME + peer);
    return syscall(SYS_connect, fd, &in, len);
}
"""
BASE, delays, cut = 23870, {}, set()  # delays[sender, receiver] in seconds; the nodes that are cut off
barred, calls = set(), {}  # by (caller, callee)

def spawn(f, *a):
    threading.Thread(target=f, args=a, daemon=True).start()

def carry(source, target, link):
    chunks = queue.Queue()
    def deliver():
        try:
            while True:
                at, data = chunks.get()
                while time.monotonic() < at + delays.get(link, 0) or cut & set(link):
                    time.sleep(0.004)
                if not data:
                    return target.shutdown(socket.SHUT_RDWR)
                target.sendall(data)
        except OSError:
            pass
    spawn(deliver)
    try:
        while data := source.recv(1 << 16):
            chunks.put((time.monotonic(), data))
    except OSError:
        pass
    chunks.put((time.monotonic(), b""))

def proxy(listener, a, b):
    while True:
        caller = listener.accept()[0]
        if (a, b) in barred:
            caller.close()
            continue
        calls.setdefault((a, b), []).append(caller)
        try:
            node = socket.create_connection(("127.0.0.1", BASE + 10 + b))
        except OSError:
            caller.close()
            continue
        for ends in (caller, node, (a, b)), (node, caller, (b, a)):
            ends[1].setsockopt(6, socket.TCP_NODELAY, 1)
            spawn(carry, *ends)

class Linked(Cluster):
    def __init__(s, binary, n=3, late={}):
        s.late = late
        for a in range(n):
            for b in range(n):
                spawn(proxy, socket.create_server(("127.0.0.1", BASE + 100 + 10 * a + b)), a, b)
        super().__init__(binary, BASE, n=n)

    def start(s, i):
        os.environ["LD_PRELOAD"] = built(SHIM, LATE=f"{int(s.late.get(i, 0) * 1e9)}L", BASE=BASE, ME=i)
        super().start(i)
        del os.environ["LD_PRELOAD"]

    def lead(s, i):
        for _ in range(5):
            if (p := s.ready(needs_sync_set=False)) == i:
                return
            s.cli("switchover", p, "--to", f"n{i}")
        raise Exception("the role did not move")

def bar(a, b):
    """A firewall ends and refuses the calls of `a` to `b`."""
    barred.add((a, b))
    for caller in calls[a, b]:
        try:
            caller.shutdown(socket.SHUT_RDWR)
        except OSError:
            pass

def slow_down(links, delay):
    for step in range(1, 21):
        delays.update({link: delay * step / 20 for link in links})
        time.sleep(0.1)

def take_lock(cl, i, ttl):
    c = cl.conn(i)
    for _ in range(200):
        sent, wall = time.monotonic(), time.time()
        if (reply := c("SET", "lock", "first", "NX", "PX", int(ttl * 1000))) == "OK":
            print(f"the cluster's clock lags by {wall + ttl - c('PEXPIRETIME', 'lock') / 1000:.2f} s")
            return sent
        time.sleep(0.05)
    raise Exception(reply)

def second_holder(cl, nodes):
    """When another client has been told that it has the lock, where, and when a primary first answered."""
    got, first = queue.Queue(), []
    def ask(i):
        while True:
            try:
                c = cl.conn(i, 1)
                while (reply := c("SET", "lock", "second", "NX")) != "OK":
                    reply is None and first.append(time.monotonic())
                    time.sleep(0.01)
                return got.put((time.monotonic(), i))
            except OSError:
                time.sleep(0.02)
    [spawn(ask, i) for i in nodes]
    at, i = got.get(timeout=25)
    return at, i, min(first + [at])
