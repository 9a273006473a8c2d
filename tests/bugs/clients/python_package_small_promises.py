#!/usr/bin/env python3
# case: B106 mended -- frozen
# case: B106 mended -- error
# case: B137 mended -- nested
"""Two promises of clients/python/README.md. Needs clients/python and redis-py on PYTHONPATH.

frozen: "a failover is only a pause", and a frozen node costs one `socket_timeout`. The primary freezes, and is replaced in a second.
        One thread's routine refresh asks it who is primary and holds `_refreshing` meanwhile, so the others go on trying the frozen
        primary although it has just failed them, and get `Unavailable`. (control: no second thread.)
error:  after `redis.ResponseError` "a block's other commands have run". They have not if the node refused the block as a whole:
        `mget([])`, which redis-py answers by itself even in a transaction; a block of over 64 MiB; any wrong arity.

nested: a block with WATCH or the like in it ran, and the error said that none of it had (B137).

usage: python_package_small_promises.py PROGRAM frozen|error|nested [control]
"""

import enum, signal, sys, threading, time
import abreast, redis
from cluster import Cluster

nodes = Cluster(sys.argv[1], 7400)
old = nodes.ready()
cluster = abreast.Cluster([f"127.0.0.1:{7400 + (old + i) % 3}" for i in range(3)])
session = cluster.session()
session.set("k", 0)
if sys.argv[2] == "nested":
    plain = [["WATCH", "k"], ["multi"], [b"EXEC"], ["DISCARD"], ["WATCH k"], ["AT", 0, 0, "EXEC"], ["AT", 0, 0, memoryview(b"EXEC")]]
    word = enum.Enum("Word", {"EXEC": "EXEC"}, type=str).EXEC
    odd = [[bytearray(b"AT"), 0, 0, "EXEC"], [bytearray(b"AT 0 0 EXEC")], ["AT", 0, 0, word], ["AT 0\xa01 0 EXEC"], [word], ["", "EXEC"]]
    for command in plain + odd:
        try:
            session.block().incr("k").execute_command(*command).incr("k").execute()
        except redis.RedisError as error:
            print(command, type(error).__name__, error)
    sys.exit(int(session.get("k").value != b"0"))
if sys.argv[2] == "error":
    for value, add in enumerate([lambda it: it.mget([]), lambda it: it.execute_command("GET"), lambda it: it.llen("k")], 1):
        is_said_to_have_run = True
        try:
            add(session.block().set("k", value)).execute()
        except redis.ResponseError as error:
            print(repr(error))
            is_said_to_have_run = not isinstance(error, redis.exceptions.ExecAbortError)
        if (session.get("k").value == b"%d" % value) != is_said_to_have_run:
            sys.exit(1)
    sys.exit(int(session.block().mget([]).get("k").execute().value != [[], b"3"]))


def read():
    while True:
        cluster.session().get("k")
        time.sleep(0.01)


time.sleep(2)
nodes.p[old].send_signal(signal.SIGSTOP)
began = time.time()
if "control" not in sys.argv:
    threading.Timer(3.5, lambda: threading.Thread(target=read, daemon=True).start()).start()
try:
    session.block().get("k").execute(on_primary=True)
    print(f"answered after {time.time() - began:.1f} s")
except abreast.Unavailable as error:
    print(f"Unavailable after {time.time() - began:.1f} s: {error}")
    sys.exit(1)
sys.exit(int(time.time() - began > 9))
