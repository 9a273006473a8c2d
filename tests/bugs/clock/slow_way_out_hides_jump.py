#!/usr/bin/env python3
# case: B141 mended -- later
# case: B141 mended -- clearing
"""What the primary sends begins to take 0.45 s, and then its CLOCK_BOOTTIME jumps ahead by as much. That looks just like a slower way in, which
a mend of B113, since undone, believed. The link clears a second later.
  later     Locks that are due a second after that end early.
  clearing  Locks that are due in the half second after it end early.
  control   The same, with no jump.
Should: no key goes more than 250 ms early, whatever one node's clock says. Needs gcc, on x86-64.
usage: slow_way_out_hides_jump.py ABREAST later|clearing|control   (exit 1: the bug shows)"""

import struct
from concurrent.futures import ThreadPoolExecutor

import slower_link_refuses_deadlines as link
from monotonic_jump_ends_keys_early import SOURCE
from rewind import *
from shim import built

BASE = 23960


def proxy(i):
    listener = socket.create_server(("127.0.0.1", BASE + 10 + i))
    while True:
        caller = listener.accept()[0]
        try:
            node = socket.create_connection(("127.0.0.1", BASE + 20 + i))
        except OSError:
            caller.close()
            continue
        for ends in (caller, node, i != 0), (node, caller, i == 0):
            ends[1].setsockopt(6, socket.TCP_NODELAY, 1)
            threading.Thread(target=link.carry, args=ends, daemon=True).start()


class Proxied(Cluster):
    def start(s, i):
        threading.Thread(target=proxy, args=[i], daemon=True).start()
        if i == 0:
            open(f"{s.dir}/jump", "wb").write(bytes(8))
        env = os.environ | ({"LD_PRELOAD": built(SOURCE, FOLDER=f'"{s.dir}"')} if i == 0 else {})
        options = ["--name", f"n{i}", "--dir", f"{s.dir}/n{i}", "--coordinator", s.url, "--memory", s.memory, "--threads", "2"]
        options += ["--listen", f"127.0.0.1:{BASE + i}", "--peer-listen", f"127.0.0.1:{BASE + 20 + i}"]
        s.p[i] = subprocess.Popen([s.bin, "node", *options], stderr=open(f"{s.dir}/n{i}.log", "ab"), env=env)


def shows():
    mode, cl = sys.argv[2], Proxied(sys.argv[1], BASE)
    assert cl.ready() == 0
    time.sleep(2)
    lives, sent = (2600, 2700) if mode == "later" else range(1900, 2400, 100), time.monotonic()
    assert set(cl.conn(0).pipe([("SET", life, "mine", "PX", life) for life in lives])) == {"OK"}

    def earliness(life):
        client = cl.conn(0)
        while client("GET", life) is not None:
            assert time.monotonic() < sent + 15
            time.sleep(0.005)
        return round(life / 1000 - (time.monotonic() - sent), 2)

    link.delay = 0.45
    time.sleep(0.5)
    with open(f"{cl.dir}/jump", "r+b") as jump:
        jump.write(struct.pack("q", 0 if mode == "control" else 450))
    time.sleep(1)
    link.delay = 0
    early = list(ThreadPoolExecutor(len(lives)).map(earliness, lives))
    print("the locks ended early by", early)
    return max(early) > 0.25


judge(shows)
