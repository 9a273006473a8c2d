#!/usr/bin/env python3
# case: B113 mended
"""What is sent to the primary begins to take 0.35 s, as on a congested link. Its lease holds, all clocks are right, and plain writes go on.
The peers now seem to have counted 0.35 s less than the primary, which wears off only at 5%. So for some 4 s every command that
sets a deadline waits, and is then refused, as if the clocks disagreed.
Should: deadlines are refused only where the time cannot be known. They were taken before the mend of B83.
usage: slower_link_refuses_deadlines.py ABREAST [control]   (exit 1: the bug shows)
With `control` there is no delay."""

from cluster import *
import queue

BASE, FAR = 23930, 0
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


class Proxied(Cluster):
    def start(s, i):
        options = ["--name", f"n{i}", "--dir", f"{s.dir}/n{i}", "--coordinator", s.url, "--memory", s.memory, "--threads", "2"]
        options += ["--listen", f"127.0.0.1:{BASE + i}", "--peer-listen", f"127.0.0.1:{BASE + (20 if i == FAR else 10 + i)}"]
        s.p[i] = subprocess.Popen([s.bin, "node", *options], stderr=open(f"{s.dir}/n{i}.log", "ab"))


def main():
    global delay
    threading.Thread(target=proxy, args=[socket.create_server(("127.0.0.1", BASE + 10 + FAR))], daemon=True).start()
    cl = Proxied(sys.argv[1], BASE, n=3)
    if cl.ready() != FAR:
        return 2
    time.sleep(2)
    client, delay, end, refusals = cl.conn(FAR), 0 if sys.argv[2:] else 0.35, time.monotonic() + 6, []
    while time.monotonic() < end:
        if str(reply := client("SET", "session", "x", "EX", 3600)).startswith("TRYAGAIN"):
            refusals.append(reply)
        time.sleep(0.1)
    print(f"{len(refusals)} refusals", *refusals[:1])
    return int(bool(refusals))


if __name__ == "__main__":
    sys.exit(main())
