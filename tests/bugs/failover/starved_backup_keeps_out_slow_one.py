#!/usr/bin/env python3
# case: B158 mended
"""Of three nodes, one backup is behind a link that takes 0.5 s, and has left the sync set for that. Then the log stops reaching the other,
whose reports still come at once. The slow one has every write, but is kept out for the one that has none, and nothing is committed.
Should: the slow backup rejoins and writes go on, as they do in `control`, where the other is killed.
usage: starved_backup_keeps_out_slow_one.py ABREAST [control]   (exit 1: the bug shows; 2: the scene could not be set)"""

from cluster import *
import queue

BASE, SLOW, PATIENCE = 24960, 2, 15
delay, is_starved = 0.0, False


def carry(source, target, is_delayed, is_log):
    chunks = queue.Queue()

    def deliver():
        try:
            while (chunk := chunks.get())[1]:
                time.sleep(max(0, chunk[0] - time.monotonic()))
                while is_starved and is_log:
                    time.sleep(0.1)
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


def relay(caller, port):
    try:
        node = socket.create_connection(("127.0.0.1", port))
        hello = caller.recv(4096, socket.MSG_PEEK)
        is_log = any(x in hello for x in (b"\x02n1\x01", b"\x02n1\x02n0\x05\x01"))  # a log for n1, or its call back for one
        threading.Thread(target=carry, args=(node, caller, False, is_log), daemon=True).start()
        is_slow = b"\x02n%d" % SLOW in hello  # a caller begins by giving its name
    except OSError:
        return caller.close()
    for end in caller, node:
        end.setsockopt(6, socket.TCP_NODELAY, 1)
    carry(caller, node, is_slow, is_log)


def proxy(listener, port):
    while True:
        threading.Thread(target=relay, args=(listener.accept()[0], port), daemon=True).start()


class Proxied(Cluster):
    def start(s, i):
        peer = BASE + (10 if i == SLOW else 20) + i
        if i != SLOW:
            threading.Thread(target=proxy, args=(socket.create_server(("127.0.0.1", BASE + 10 + i)), peer), daemon=True).start()
        options = ["--name", f"n{i}", "--dir", f"{s.dir}/n{i}", "--coordinator", s.url, "--memory", s.memory, "--threads", "2"]
        options += ["--listen", f"127.0.0.1:{BASE + i}", "--peer-listen", f"127.0.0.1:{peer}"]
        s.p[i] = subprocess.Popen([s.bin, "node", *options], stderr=open(f"{s.dir}/n{i}.log", "ab"))



def main():
    global delay, is_starved
    cl = Proxied(sys.argv[1], BASE)
    if cl.ready() != 0:
        return 2
    delay, end = 0.5, time.time() + 20
    while json.loads(cl.cli("status", 0, "--json")[1])["members"][SLOW]["in_sync_set"]:
        if time.time() > end:
            return 2
        time.sleep(0.1)
    if "control" in sys.argv:
        cl.kill(1)
    is_starved, began = True, time.time()
    while time.time() < began + PATIENCE:
        for i in range(3):
            try:
                if cl.conn(i, 3)("SET", "key", time.time()) == "OK":
                    print(f"n{i} took a write after {time.time() - began:.1f} s")
                    return 0
            except OSError:
                pass
        time.sleep(0.1)
    print(f"no node has taken a write for {PATIENCE} s", cl.cli("status", 0)[1], sep="\n")
    return 1


sys.exit(main())
