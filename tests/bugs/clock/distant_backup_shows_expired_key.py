#!/usr/bin/env python3
# case: B110 mended
"""What is sent to one backup takes 1.2 s to arrive, as on a congested link, and the primary's disk stalls for some seconds.
The log's time then stands still, so the backup must refuse a key that is over 2 s past its deadline. It measures that by its
cluster clock, which is a copy of the primary's last reading, and so lags by the link's delay. It shows the key 3.2 s late.
Should: no node shows a key that is over 2 s past its deadline. Needs gcc.
usage: distant_backup_shows_expired_key.py ABREAST [control]   (exit 1: the bug shows)
With `control` the link is not delayed."""

from cluster import *
import queue
from shim import built

BASE, FAR, TTL = 23840, 2, 0.3
SOURCE = r"""
#define _GNU_SOURCE
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int fd) {
    while (access(FOLDER "/stall", F_OK) == 0) struck(), usleep(10000);
    return syscall(SYS_fdatasync, fd);
}
"""
delay = 0.0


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


class Stalling(Cluster):
    def start(s, i):
        env, peer = dict(os.environ), BASE + 20 if i == FAR else BASE + 10 + i
        if i == 0:
            env["LD_PRELOAD"] = built(SOURCE, FOLDER=f'"{s.dir}"')
        options = ["--name", f"n{i}", "--dir", f"{s.dir}/n{i}", "--coordinator", s.url, "--memory", s.memory, "--threads", "2"]
        options += ["--listen", f"127.0.0.1:{BASE + i}", "--peer-listen", f"127.0.0.1:{peer}"]
        s.p[i] = subprocess.Popen([s.bin, "node", *options], stderr=open(f"{s.dir}/n{i}.log", "ab"), env=env)


def main():
    global delay
    threading.Thread(target=proxy, args=[socket.create_server(("127.0.0.1", BASE + 10 + FAR))], daemon=True).start()
    cl = Stalling(sys.argv[1], BASE, n=3)
    if cl.ready() != 0:
        return 2
    delay = 0 if sys.argv[2:] else 1.2
    time.sleep(3)
    primary, backup = cl.conn(0), cl.conn(FAR)
    if primary("SET", "session", "valid", "PX", int(TTL * 1000)) != "OK":
        return 2
    deadline = time.monotonic() + TTL  # no earlier than the true one
    open(f"{cl.dir}/stall", "w").close()
    latest = None
    while (sent := time.monotonic()) < deadline + 4:
        if backup("GET", "session") == b"valid":
            latest = sent - deadline
        time.sleep(0.02)
    if latest is None or latest < 1.5:
        print(f"the log's time did not stand still: the key was last shown at {latest}")
        return 2
    print(f"the backup last showed the key to a read that was sent {latest:.2f} s past its deadline")
    return int(latest > 2.25)


sys.exit(main())
