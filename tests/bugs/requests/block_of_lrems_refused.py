#!/usr/bin/env python3
# case: B76 mended
"""A block that removes a few tiny elements from several lists is refused, every time. Each command writes no more of its large
neighbours again than a record holds, but together they do.
Should: as in Redis, they are removed.
usage: block_of_lrems_refused.py ABREAST   (exit 1: the bug shows)"""

from cluster import *


def write(*commands):
    while isinstance(reply := c.pipe([["MULTI"], *commands, ["EXEC"]])[-1], Err) and reply.startswith(("TRYAGAIN", "NOREPLICAS")):
        time.sleep(0.2)
    return reply


try:
    cl = Cluster(sys.argv[1], 25880, n=2, memory="256MiB", oom_mib=3000)
    c, large = cl.conn(cl.ready(), 100), b"v" * 1_000_000
    close, most = [f"close{n}" for n in range(6)], ["most0", "most1"]
    for key in close:
        assert write(["RPUSH", key, *["gone", large] * 15]) == [30]
    for key in most:
        assert write(["RPUSH", key, *[large] * 40, *range(200)]) == [240]
    replies = write(*(["LREM", key, 0, "gone"] for key in close)), write(*(["LTRIM", key, 0, 39] for key in most))
    # With next to no room left, a list that is packed into its header must still come out right.
    assert write(["RPUSH", "small", *"abaca"]) == [5]
    replies += (write(["SET", "filler", b"v" * (61 << 20)], ["LREM", "small", 0, "a"], ["LRANGE", "small", 0, -1]),)
    kept = [c("LRANGE", key, 0, -1) for key in close + most]
except Exception as error:
    print("could not set the scene:", repr(error))
    sys.exit(2)
print(replies)
expected = [15] * 6, ["OK"] * 2, ["OK", 3, [b"b", b"c"]]
sys.exit(0 if replies == expected and kept == [[large] * 15] * 6 + [[large] * 40] * 2 else 1)
