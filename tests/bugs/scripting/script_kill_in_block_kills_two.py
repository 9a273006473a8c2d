# case: B612 mended
"""One `SCRIPT KILL` in a transaction kills two scripts.

features.md: it stops "the script that has run longest on that node". A block may run more than once, and every run
kills again. Three scripts are running. An admin sends `MULTI`, `SCRIPT KILL`, `SET killed 1 EX 60` and `EXEC`. The time
to live has the block run twice, and two scripts die.

usage: script_kill_in_block_kills_two.py ABREAST [control]   (control: the `SET` has no time to live)
"""

import time

import commands_rig as rig
from cluster import Cluster, Err, enc

WORK = """
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() + 3
while now() < stop do end
"""


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    admin, *callers = (nodes.conn(primary) for _ in range(4))
    for caller in callers:
        caller.s.sendall(enc(["EVAL", WORK, 0]))
    time.sleep(1)
    note = ["SET", "killed", 1, *([] if rig.IS_CONTROL else ["EX", 60])]
    reply = admin.pipe([["MULTI"], ["SCRIPT", "KILL"], note, ["EXEC"]])[-1]
    killed = sum(isinstance(caller.read(), Err) for caller in callers)
    return killed > 1, f"the block got {reply}, and {killed} scripts were killed"


rig.run(scene)
