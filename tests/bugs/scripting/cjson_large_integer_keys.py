# case: B298 mended
"""`cjson.encode` fails on a table whose keys are integers of 2^31 or more, such as times in ms.

Redis 7.0.15, Redis 8 and Valkey write such a table as an object. Here the script stops with
"excessively sparse array", and what it had written stays: this one has popped its samples, and
never stores them. features.md promises Redis 7.0's "same replies and errors", `cjson` included.
The control turns the keys into strings first.
"""

import json

import commands_rig as rig
from cluster import Cluster

KEY = "tostring(time)" if rig.IS_CONTROL else "time"
SCRIPT = f"""
local popped, by_time = redis.call('zpopmin', KEYS[1], 100), {{}}
for at = 1, #popped, 2 do
  local time = tonumber(popped[at + 1])
  by_time[{KEY}] = popped[at]
end
return redis.call('set', KEYS[2], cjson.encode(by_time))
"""


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client = nodes.conn(primary)
    assert client("ZADD", "samples", 1700000000000, "a", 1700000000500, "b") == 2
    reply = client("EVAL", SCRIPT, 2, "samples", "summary")
    summary, left = client("GET", "summary"), client("ZCARD", "samples")
    is_right = summary and json.loads(summary) == {"1700000000000": "a", "1700000000500": "b"}
    return not is_right, f"the script gave {reply[:80]!r}; {left} samples are left, and the summary is {summary}"


rig.run(scene)
