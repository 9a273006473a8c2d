# case: B577 mended
"""`SCRIPT KILL` kills a young script, and spares the one that has run longest, which then commits.

features.md: it stops "the script that has run longest on that node". A slow script runs again if its key is written
meanwhile, and only then holds back other writers, which is when an administrator will want to kill it. But its age
starts again with each run. Here one has run for 3.4 s, and another client's for 0.8 s. The latter is killed.

usage: script_kill_hits_younger_script.py ABREAST [control]   (control: the old script is still on its first run)
"""

import time

import commands_rig as rig
from cluster import Cluster, Err, enc

WORK = """
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
redis.call('incr', KEYS[1])
local stop = now() + ARGV[1]
while now() < stop do end
return 'committed'
"""


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    old, young, admin = (nodes.conn(primary) for _ in range(3))
    old.s.sendall(enc(["EVAL", WORK, 1, "old", 5 if rig.IS_CONTROL else 3]))
    time.sleep(1)
    admin("INCR", "other" if rig.IS_CONTROL else "old")
    time.sleep(1.6)
    young.s.sendall(enc(["EVAL", WORK, 1, "young", 2]))
    time.sleep(0.8)
    assert admin("SCRIPT", "KILL") == "OK"
    replies = old.read(), young.read()
    return isinstance(replies[1], Err), f"the old script got {replies[0]!r}, and the young one {replies[1]!r}"


rig.run(scene)
