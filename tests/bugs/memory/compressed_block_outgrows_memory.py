#!/usr/bin/env python3
# case: B177 mended
"""After its first million, a block's commands count as a sixteenth of their size. But a slow write takes 8 bytes outside the budget for
each key that it names, repeated or not. So one block takes a node of 256 MiB to over a gigabyte, though it writes nothing.
Should: a node stays within 1.1 times --memory and 200 MiB, plus the clients' budget (P73), and refuses a request that needs more.
usage: compressed_block_outgrows_memory.py ABREAST [control]   (exit 1: the bug shows; `control` leaves out the first million, so nothing is compressed)"""

from cluster import *

FIRST, WIDTH, COUNT, BOUND = 0 if "control" in sys.argv else 1_100_000, 5000, 30_000, 282 + 200 + 384

try:
    cl = Cluster(sys.argv[1], 24960, n=2, memory="256MiB", oom_mib=2500)
    p = cl.ready()
    c = cl.conn(p, 200)
    assert c("WATCH", "w") == "OK" and cl.conn(p)("SET", "w", 1) == "OK"

    def send():
        try:
            c.s.sendall(enc(["MULTI"]) + enc(["SET", "a", 1]) + enc(["PING"]) * FIRST)
            wide = enc(["EXISTS", *["album:1"] * WIDTH]) * 100
            for _ in range(COUNT // 100):
                c.s.sendall(wide)
            c.s.sendall(enc(["EXEC"]))
        except OSError:
            pass

    threading.Thread(target=send, daemon=True).start()
    try:
        errors = {reply for _ in range(2 + FIRST + COUNT) if isinstance(reply := c.read(), Err)}
        queued, began = cl.peak[p], time.time()
        print(f"queued in {queued} MiB, errors {errors}; EXEC gave {c.read()} after {time.time() - began:.0f} s")
    except OSError as error:
        print(repr(error))
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
print(f"the primary peaked at {cl.peak[p]} MiB, and may take {BOUND}")
sys.exit(int(cl.peak[p] > BOUND))
