#!/usr/bin/env python3
# case: B104 mended
# case: B104 mended -- replies
"""A block of eight million `RPUSH k v` is refused on a node of up to 384 MiB, though its record is under 64 MiB, as that of
one `RPUSH` of as many is. Its queued commands and its replies take 180 MB of the budget, beside its writes and its record.
Should: "a record may hold up to 64 MiB", says the contract, and only "a larger one gets an error".
  replies: seven million `INCRBY`, whose record is a few bytes and whose replies are 150 MB.
usage: block_of_millions_refused.py ABREAST [replies]   (exit 1: the bug shows)"""

from cluster import *

COMMAND, COUNT = (["INCRBY", "k", 10**12], 7_000_000) if "replies" in sys.argv else (["RPUSH", "k", "v"], 8_000_000)

try:
    cl = Cluster(sys.argv[1], 24960, n=2, memory="256MiB", oom_mib=3000, extra=["--max-cpu-ms", "600000"])
    c = cl.conn(cl.ready(), 200)
    block = enc(["MULTI"]) + enc(COMMAND) * COUNT + enc(["EXEC"])
    threading.Thread(target=c.s.sendall, args=(block,), daemon=True).start()
    assert c.f.read(5 + 9 * COUNT) == b"+OK\r\n" + b"+QUEUED\r\n" * COUNT
    reply = c.f.readline()
    assert reply.startswith((b"*", b"-ERR too much data")), reply
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
print(reply)
sys.exit(int(reply.startswith(b"-")))
