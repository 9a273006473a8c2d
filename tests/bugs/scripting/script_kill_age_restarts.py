# case: B611 mended alone
"""`SCRIPT KILL` still kills a young script and spares the oldest, if the oldest has paused between its runs.

features.md: it stops "the script that has run longest on that node". B577's fix keeps a script's age only while it
stays on its thread. One that began as a read leaves that at its first write, to get a thread for writes, and its
age then starts again. Here it has run for 2.4 s, and another client's for 0.8 s. The latter is killed.

usage: script_kill_age_restarts.py ABREAST [control]   (control: the old script is still on its first run)
"""

import time

import commands_rig as rig
from cluster import Cluster, Err, enc

WORK = """
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() + ARGV[1]
while now() < stop do end
redis.call('set', KEYS[1], 1)
return 'committed'
"""


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    old, young, admin = (nodes.conn(primary) for _ in range(3))
    old.s.sendall(enc(["EVAL", WORK, 1, "old", 4 if rig.IS_CONTROL else 2]))
    time.sleep(1.6)
    young.s.sendall(enc(["EVAL", WORK + "-- another", 1, "young", 2]))
    time.sleep(0.8)
    assert admin("EXISTS", "old") == 0
    assert admin("SCRIPT", "KILL") == "OK"
    replies = old.read(), young.read()
    return isinstance(replies[1], Err), f"the old script got {replies[0]!r}, and the young one {replies[1]!r}"


rig.run(scene)
