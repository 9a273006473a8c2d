# case: B671 mended
"""A script that works for over half of `--max-cpu-ms` before its first write is refused every time.

limits.md: only "a script that the node has not yet seen write first runs as a read". But a request that is refused
caches nothing, so the node forgets what it has seen, and the work is done twice in each call. This script notes in the
node's log each time that it has done its work. Its first call never ends, so it is refused on any machine.

usage: late_writer_is_always_refused.py ABREAST [control]   (control: the first call is not refused)
"""

import commands_rig as rig
from clocks_rig import wait_until
from cluster import Cluster

SCRIPT = """
for _ = 1, 2e7 do end
redis.log(redis.LOG_WARNING, ARGV[1])
redis.call('set', KEYS[1], 1)
while ARGV[1] == 'endless' do end
return 1
"""


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client = nodes.conn(primary, 120)
    first = client("EVAL", SCRIPT, 1, "report", "brief" if rig.IS_CONTROL else "endless")
    assert rig.IS_CONTROL or first.startswith("ERR too much work"), first
    assert client("EVAL", SCRIPT, 1, "report", "second call") == 1
    client("EVAL", "redis.log(redis.LOG_WARNING, 'all done')", 0)
    wait_until(lambda: '"all done"' in nodes.log(primary, 1000))
    runs = nodes.log(primary, 1000).count('"second call"')
    return runs != 1, f"the second call did its work {runs} times"


rig.run(scene, extra=["--max-cpu-ms", "3000"])
