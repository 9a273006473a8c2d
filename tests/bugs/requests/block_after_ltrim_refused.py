#!/usr/bin/env python3
# case: B76 mended
"""A block that trims 200 tiny elements off a list and then sets 30 MB is refused, every time. `LTRIM` chooses to write the
40 MB that stay again, and cannot know what comes after it. `ZREMRANGEBYRANK` does so even if they fit in no record.
Should: as in Redis, both succeed.
usage: block_after_ltrim_refused.py ABREAST   (exit 1: the bug shows)"""

from cluster import *


def write(*commands):
    while isinstance(reply := c.pipe([["MULTI"], *commands, ["EXEC"]])[-1], Err) and reply.startswith(("TRYAGAIN", "NOREPLICAS")):
        time.sleep(0.2)
    return reply


try:
    cl = Cluster(sys.argv[1], 24980, n=2, memory="256MiB", oom_mib=3000)
    c, large = cl.conn(cl.ready(), 100), b"v" * 1_000_000
    assert write(["RPUSH", "list", *[large] * 40, *range(200)]) == [240]
    assert write(["ZADD", "sorted", *range(20_000)]) == [10_000]
    for n in range(40):
        assert write(["ZADD", "sorted", "inf", b"%d" % n + large]) == [1]
    replies = write(["LTRIM", "list", 0, 39], ["SET", "filler", large * 30]), write(["ZREMRANGEBYRANK", "sorted", 0, 9999])
    kept = c("LRANGE", "list", 0, -1), c("ZCARD", "sorted")
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
print(replies)
sys.exit(0 if replies == (["OK", "OK"], [10_000]) and kept == ([large] * 40, 40) else 1)
