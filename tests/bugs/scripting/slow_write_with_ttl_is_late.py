# case: B725 mended alone
"""With a maximum delay, an idle node refuses a lone request, a large slow write, if that sets a time to live.

The script's first run is given up for a check of the clock. The session then takes that run's time for a sign that the
node is behind, and answers TRYAGAIN in place of the second run. A retry meets the same.

With `control` the script sets no time to live.

usage: slow_write_with_ttl_is_late.py ABREAST [control]
"""

import time

from cluster import Cluster, Err
from scenes import NoScene, main

SCRIPT = """
redis.call('SET', KEYS[1], 0)
local n = 0 for i = 1, ARGV[1] do n = n + i %% 7 end
return redis.call('SET', KEYS[1], n %s)
"""
SECONDS, TRIES = 1.5, 3


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7300)
    client, took = cluster.conn(cluster.ready(), 60), []
    for _ in range(3):
        began = time.time()
        if client("EVAL", SCRIPT % "", 1, "sum", 10_000_000) != "OK":
            raise NoScene("the script does not run")
        took.append(time.time() - began)
    client("CLIENT", "MAX-DELAY", 500)
    script, replies = SCRIPT % ("" if is_control else ", 'PX', 60000"), []
    for _ in range(TRIES):
        replies.append(client("EVAL", script, 1, "sum", int(10_000_000 * SECONDS / min(took)), "x" * 100_000))
        client("PING")
    return any(isinstance(it, Err) for it in replies), f"the scripts got {replies}"


main(scene)
