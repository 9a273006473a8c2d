#!/usr/bin/env python3
# case: B98 mended
"""A backup of 64 or 128 MiB passes its bound on memory with one record of millions of tiny keys. Until a checkpoint has saved them,
it holds them all as versions, in about four times the record's size, beside the record itself. Several in a row add up (B90).
Should: "allow a node 1.1 times its memory, and 200 MiB".
usage: dense_record_outgrows_small_backup.py ABREAST [memory in MiB] [records]   (exit 1: the bug shows)"""

from cluster import *
import traceback

KEYS = 5_500_000

try:
    memory, records = map(int, (sys.argv[2:] + ["64", "1"][len(sys.argv) - 2 :])[:2])
    cl = Cluster(sys.argv[1], 24940, memory=f"{memory}MiB", oom_mib=2500, extra=["--max-cpu-ms", "600000"])
    p = cl.ready()
    c, late, end = cl.conn(p, 200), (p + 1) % 3, time.time() + 200
    cl.kill(late)
    for first in range(0, records * KEYS, KEYS):
        pairs = b"".join(b"$4\r\n%s\r\n$1\r\nv\r\n" % key.to_bytes(4, "big") for key in range(first, first + KEYS))
        while c.s.sendall(b"*%d\r\n$4\r\nMSET\r\n%s" % (1 + 2 * KEYS, pairs)) or (reply := c.read()) != "OK":
            assert not reply.startswith("ERR") and time.time() < end, reply
            time.sleep(0.1)
    cl.start(late)
    cl.ready(60)
    assert cl.conn(late, 60)("DBSIZE") == records * KEYS
    time.sleep(5)
except Exception:
    traceback.print_exc()
    sys.exit(2)
bound = memory * 11 // 10 + 200
print(f"the backup peaked at {cl.peak[late]} MiB, where its bound is {bound}; all nodes: {cl.peak}")
sys.exit(int(cl.peak[late] > bound))
