#!/usr/bin/env python3
# case: B161 mended
"""A client's value stops arriving for some seconds during its turn at the reserve, as when TCP has backed off or its
application is busy. It is evicted, though the client behind it needs only the turn, and the reserve has room for both.
Should: "clients that each send a large request or a whole pipeline at once are only slowed down".
usage: paused_sender_is_evicted.py ABREAST   (exit 1: the bug shows)"""

from cluster import *

try:
    cl = Cluster(sys.argv[1], 26160, n=2, memory="384MiB", oom_mib=3000)
    p = cl.ready()
    paused, other = cl.conn(p, 60), cl.conn(p, 60)
    assert other("SET", "picture", b"p" * (30 << 20)) == "OK"
    sharers = {cl.conn(p, 60): mib for mib in (40, 24, 13, 7)}  # They leave 12 MiB of the shared pool.
    for sharer, mib in sharers.items():
        assert [sharer("MULTI")] + [sharer("ECHO", b"s" * (1 << 19)) for _ in range(2 * mib)] == ["OK"] + ["QUEUED"] * 2 * mib
    request = enc(["ECHO", b"e" * (12 << 20)])
    paused.s.sendall(request[:-1000])
    time.sleep(0.5)
    began = time.time()
    assert len(other("GET", "picture")) == 30 << 20
    waited = time.time() - began
    assert waited > 1, "the other client did not have to wait"
    time.sleep(1)
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
try:
    paused.s.sendall(request[-1000:])
    reply = paused.read()
except OSError as error:
    reply = Err(repr(error))
print(f"the other waited {waited:.1f} s, and the paused client got", reply if isinstance(reply, Err) else "its reply")
sys.exit(int(isinstance(reply, Err)))
