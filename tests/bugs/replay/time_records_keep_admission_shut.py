#!/usr/bin/env python3
"""Two of three backups are behind a link that takes 1.3 s. They are fresh and serve reads, and the third saves every write at once.
Then a key expires. The primary logs the time every 10 ms until that key is swept, so those two always lag by 1.3 s, and admission
control takes no write. But the sweeper waits for admission too. So no write is ever taken again, though nobody is writing anything.
Should: writes are slowed to the pace of most backups, and expired keys are deleted.
usage: time_records_keep_admission_shut.py ABREAST [control]   (exit 1: the bug shows)
With `control` no key has a deadline."""

from cluster import *
import queue

BASE, FAR = 23990, (2, 3)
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


def proxy(listener, port):
    while True:
        caller = listener.accept()[0]
        try:
            node = socket.create_connection(("127.0.0.1", port))
        except OSError:
            caller.close()
            continue
        for ends in (caller, node, True), (node, caller, False):
            ends[1].setsockopt(6, socket.TCP_NODELAY, 1)
            threading.Thread(target=carry, args=ends, daemon=True).start()


class Proxied(Cluster):
    def start(s, i):
        options = ["--name", f"n{i}", "--dir", f"{s.dir}/n{i}", "--coordinator", s.url, "--memory", s.memory, "--threads", "2"]
        options += ["--listen", f"127.0.0.1:{BASE + i}", "--peer-listen", f"127.0.0.1:{BASE + (20 if i in FAR else 10) + i}"]
        s.p[i] = subprocess.Popen([s.bin, "node", *options], stderr=open(f"{s.dir}/n{i}.log", "ab"))


def main():
    global delay
    for i in FAR:
        threading.Thread(target=proxy, args=[socket.create_server(("127.0.0.1", BASE + 10 + i)), BASE + 20 + i], daemon=True).start()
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
