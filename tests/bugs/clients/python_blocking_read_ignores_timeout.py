# case: B538 mended
"""With a `catch_up` of over a second, a blocking command of the Python package that every node refuses never ends.

The session's position is one that no node has, as from a cookie that is older than a restore. Each node holds
`xread(block=2000)` for `catch_up` and then refuses it. Meanwhile it has answered a `PING`, which starts the
`timeout` of 3 s again. So the call neither returns nor raises `Unavailable`. The control's `catch_up` is 0.5 s.
"""

import threading

import abreast
import commands_rig as rig
from cluster import Cluster

PATIENCE = 20


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    catch_up, ended = 0.5 if rig.IS_CONTROL else 1.5, threading.Event()
    cluster = abreast.Cluster([f"127.0.0.1:{nodes.base + primary}"], timeout=3, catch_up=catch_up)

    def read() -> None:
        try:
            cluster.session(10**9).xread({"events": 0}, block=2000)
        except abreast.Unavailable:
            ended.set()

    reader = threading.Thread(target=read, daemon=True)
    reader.start()
    if ended.wait(PATIENCE):
        return False, "it raised Unavailable"
    assert reader.is_alive(), "it ended in another way"
    return True, f"xread(block=2000) with timeout=3 is still trying after {PATIENCE} s"


rig.run(scene)
