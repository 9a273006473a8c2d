# case: B572 mended
"""A script that sets a time to live gets only half of `--max-cpu-ms`, though nothing is in its way.

limits.md counts every run, but says that the first "is repeated if one of its keys was written or expired meanwhile,
or if it outlasted a checkpoint". Here there is no other client, and nothing expires. A script takes 85% of the limit,
and sets a key with `EX`. Its first run is thrown away, since only then does the node ask a peer for its clock. Since
B520 that run counts, so the second passes the limit.

usage: ttl_halves_cpu_limit.py ABREAST [control]   (control: no time to live)
"""

import commands_rig as rig
from cluster import Cluster

SCRIPT = """
redis.call('set', KEYS[1], 1, unpack(ARGV))
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() + 0.85
while now() < stop do for _ = 1, 100000 do end end
return 1
"""


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client, options = nodes.conn(primary), () if rig.IS_CONTROL else ("EX", 3600)
    replies = [client("EVAL", SCRIPT, 1, "report", *options) for _ in range(5)]
    return replies != [1] * 5, f"the replies: {replies}"


rig.run(scene, extra=["--max-cpu-ms", "1000"])
