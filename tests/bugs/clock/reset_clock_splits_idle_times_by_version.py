# no case: it needs a released program, in RELEASED_ABREAST
"""After one `reset-clock`, this build and 0.3.0 date a stream's deliveries a day apart, for ever.

The clocks were once a day ahead, and the operator ran `reset-clock` on this build. All clocks are right from then on.
Later one node is rolled back to 0.3.0. A job that this build delivers then stays at an idle time of 0 there, so nobody
can claim it for a day. And a job that 0.3.0 has just delivered counts as idle for a day on this build, so a second
worker claims it at once. With 0.3.0 alone, or this build alone, both are right.

Promises: mixed clusters and roll-backs work, and `XAUTOCLAIM` gives the entries "that have been idle for long enough".

usage: reset_clock_splits_idle_times_by_version.py ABREAST [control]   (control: no roll-back; needs RELEASED_ABREAST)
"""

import os
import time

from clocks_rig import Clocked, judge, wait_until

DAY = 86_400


def shows(binary: str, is_control: bool) -> object:
    cluster = Clocked(binary, 24100)
    first, ask = cluster.ready(), cluster.ask
    for i in range(3):
        cluster.set_wall(i, DAY)
    wait_until(lambda: int(ask("TIME")[0]) > time.time() + DAY / 2)
    time.sleep(1)
    for i in range(3):
        cluster.set_wall(i, 0)
    wait_until(lambda: "reset-clock" in cluster.cli("status", first)[1])
    assert cluster.cli("reset-clock", first)[0] == 0
    wait_until(lambda: abs(int(ask("TIME")[0]) - time.time()) < 5)

    first = cluster.ready()
    other = (first + 1) % 3
    cluster.kill(other)
    cluster.bin = binary if is_control else os.environ["RELEASED_ABREAST"]
    cluster.start(other)
    assert cluster.ready() == first

    def deliver_and_switch(stream: str, to: int) -> int:
        ask("XGROUP", "CREATE", stream, "workers", "$", "MKSTREAM")
        ask("XADD", stream, "*", "resize", "picture:7")
        assert ask("XREADGROUP", "GROUP", "workers", "one", "STREAMS", stream, ">")
        wait_until(lambda: cluster.cli("switchover", to, "--to", f"n{to}")[0] == 0, 15)
        assert cluster.ready() == to
        time.sleep(1)
        idle_ms = int(ask("XPENDING", stream, "workers", "-", "+", 1)[0][2])
        claimed = [len(ask("XAUTOCLAIM", stream, "workers", "two", ms, 0)[1]) for ms in (3_600_000, 500)]
        print(f"{stream}: idle for {idle_ms} ms; claimed as idle for an hour, and then for 0.5 s: {claimed}")
        return idle_ms

    idle = [deliver_and_switch("there", other), deliver_and_switch("back", first)]
    return not all(900 < ms < 60_000 for ms in idle)


judge(shows)
