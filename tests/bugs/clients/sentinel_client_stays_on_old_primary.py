#!/usr/bin/env python3
# case: B95 mended -- idle
# case: B95 mended -- busy
"""A Sentinel-aware client that only reads is left on the old primary after a switchover, for good, and misses
acknowledged writes, although it asked for the master ("reads on the primary are linearizable"; "it follows a failover").

The client below does what redis-py's `master_for` does: it asks a Sentinel for the master whenever it has no connection,
and never asks ROLE. Redis Sentinel kills all the clients of a master that it demotes, after it has begun to name the new one.

idle: the connection has sent only PING when the primary steps down. It is not closed, since only `used_primary` ones are
      (server/connection.rs, `follow`), and its later reads succeed, so `note_data_command` never marks it.
busy: the client is reading, so it is closed, and asks a Sentinel at once. That node still names the old primary, as it has
      not heard of the handover yet. The new connection has never `met_primary`, and is never closed. Timed: about one in four.

usage: sentinel_client_stays_on_old_primary.py PROGRAM [idle|busy|control]     control: one read before the switchover
"""

import sys, threading, time
from cluster import Cluster, Conn, Err

mode = sys.argv[2] if len(sys.argv) > 2 else "idle"
cluster = Cluster(sys.argv[1], 7400, n=4)


class MasterFor:
    def __init__(s, sentinel):
        s.sentinel, s.conn = cluster.conn(sentinel), None

    def __call__(s, *command):
        for _ in range(200):
            try:
                if not s.conn:
                    s.port = int(s.sentinel("SENTINEL", "get-master-addr-by-name", "abreast")[1])
                    s.conn = Conn(s.port)
                reply = s.conn(*command)
                if not isinstance(reply, Err):
                    return reply
            except OSError:
                s.conn = None
        sys.exit(2)


def read_until(client, stop):
    while not stop.is_set():
        client("GET", "k")


for attempt in range(30 if mode == "busy" else 1):
    old = cluster.ready()
    if old is None:
        sys.exit(2)
    clients, stop = [MasterFor(i) for i in range(4) if i != old], threading.Event()
    for client in clients:
        client(*(["PING"] if mode == "idle" else ["GET", "k"]))
    threads = [threading.Thread(target=read_until, args=(c, stop)) for c in clients if mode == "busy"]
    [thread.start() for thread in threads]
    failed, text = cluster.cli("switchover", old)
    time.sleep(0.5)
    stop.set()
    [thread.join() for thread in threads]
    new = cluster.ready()
    if failed or new in (old, None):
        sys.exit(print("no switchover:", text) or 2)
    for client in clients:
        client("GET", "k")
        if client.port == cluster.base + new:
            continue
        time.sleep(3)
        writer, missed = cluster.conn(new), 0
        for n in range(2000):
            assert writer("SET", "k", n) == "OK"
            missed += client("GET", "k") != b"%d" % n
        if client.port != cluster.base + new:
            print(f"switchover {attempt + 1}: the client of the master still reads from n{old}, a backup; {missed} of 2000 reads missed an acknowledged write")
            sys.exit(1)
print("every client followed")
