#!/usr/bin/env python3
# case: B115 mended
# case: B115 mended -- wins
# case: B144 mended -- sudden
"""What one backup sends takes 1.1 s to arrive, as on a congested link. It is fresh, serves reads, and stays in the sync set.
Then the primary is killed. The election needs that backup's promise, and every candidate gives up after 0.9 s, just before it comes.
So elections fail for as long as the delay lasts, though all three backups run and hear each other.
Should: a backup takes over within seconds, as it does if that link had been cut altogether.
usage: slow_backup_blocks_election.py ABREAST [control|wins|sudden]   (exit 1: the bug shows)
With `control` the delay is 0.2 s. With `wins` it is 0.55 s: that backup then sees a quorum first and is elected, but never gets a lease.
With `sudden` it is 1.4 s at once. The backup is dropped for its silence, and must not rejoin the sync set when its first late message comes (B144)."""

from cluster import *
from proxy import delayed

BASE, SLOW, PATIENCE = 23960, 3, 20
delay = 0.0


def relay(caller, port):
    try:
        node = socket.create_connection(("127.0.0.1", port))
        threading.Thread(target=delayed(lambda: 0), args=(node, caller), daemon=True).start()
        is_slow = b"\x02n%d" % SLOW in caller.recv(4096, socket.MSG_PEEK)  # a caller begins by giving its name
    except OSError:
        return caller.close()
    for end in caller, node:
        end.setsockopt(6, socket.TCP_NODELAY, 1)
    delayed(lambda: delay * is_slow)(caller, node)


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


def rejoins(cl):
    states, end = [], time.time() + 6
    while time.time() < end:
        is_in = json.loads(cl.cli("status", 0, "--json")[1])["members"][SLOW]["in_sync_set"]
        states += [is_in] * (states[-1:] != [is_in])
        time.sleep(0.05)
    print("in the sync set:", states)
    return 2 if False not in states else int(True in states[states.index(False) :])


def main():
    global delay
    cl = Proxied(sys.argv[1], BASE, n=4)
    if cl.ready() != 0:
        return 2
    time.sleep(1)
    if sys.argv[-1] == "sudden":
        delay = 1.4
        return rejoins(cl)
    for delay in {"control": [0.2], "wins": [0.55]}.get(sys.argv[-1], [0.55, 1.1]):  # in one step it would look like silence
        time.sleep(2)
    print(cl.cli("status", 1)[1])
    cl.kill(0)
    killed = time.time()
    if (primary := cl.primary(PATIENCE)) is not None:
        print(f"n{primary} takes writes after {time.time() - killed:.1f} s")
        return 0
    print(f"no node has taken a write for {PATIENCE} s", cl.cli("status", 1)[1], sep="\n")
    return 1


sys.exit(main())
