# case: B706 mended alone
"""With a maximum delay, an idle node refuses a large, slow write that is pipelined behind another write.

The write's first run is given up at a thirty-second of the CPU limit (0.94 s by default, B677). The session then
takes that time for a sign that the node is behind, and answers TRYAGAIN in place of the second run.
A small request escapes, since the connection then listens, and finds its socket empty.
With `control`, the client waits for the first write's reply before it sends the script.
usage: pipelined_slow_write_is_late.py ABREAST [control]   (exit 1: the bug shows)"""

import time

from cluster import Cluster, Err
from scenes import NoScene, main

SCRIPT = """
redis.call('SET', KEYS[1], 0)
local n = 0 for i = 1, ARGV[1] do n = n + i % 7 end
return redis.call('INCR', KEYS[1])
"""
SECONDS, TRIES = 2.0, 3


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, 7300)
    client = cluster.conn(cluster.ready(), 60)
    took = []
    for _ in range(4):
        began = time.time()
        if client("EVAL", SCRIPT, 1, "sum", 10_000_000) != 1:
            raise NoScene("the script does not run")
        took.append(time.time() - began)
    slow = ("EVAL", SCRIPT, 1, "sum", int(10_000_000 * SECONDS / min(took)), "x" * 100_000)
    if client("CLIENT", "MAX-DELAY", 500) != "OK":
        raise NoScene("no maximum delay")
    replies = []
    for _ in range(TRIES):
        requests = [("SET", "other", 1), slow]
        replies.append([client(*it) for it in requests][1] if control else client.pipe(requests)[1])
        client("GET", "other")
    refused = sum(isinstance(it, Err) for it in replies)
    return refused > 0, f"{refused} of {TRIES} scripts were refused: {replies}"


main(scene)
