# case: B497 mended
"""One of two nodes loses the time of a stall if its time of day is set back meanwhile, and never gets it back.

All wall clocks have gone back an hour, so the cluster waits for `reset-clock`, and times to live still work. One of
three nodes is down. The backup stalls for 3 s, and its time of day is stepped back before it runs again. Its
monotonic clock is right throughout. From then on, both nodes refuse `TTL`, and every write with a time to live,
until the third node returns. With 0.3.0 nothing is refused.

time.md: "With two, each keeps its own time once they have agreed. A jump of one clock then does no harm."

With `control`, the step comes a second after the stall.
"""

import signal
import time

from clocks_rig import Clocked
from scenes import NoScene, main


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Clocked(binary, 23400)
    primary = cluster.ready()
    backup, third = (node for node in range(3) if node != primary)
    for node in range(3):
        cluster.set_wall(node, -3600)
    time.sleep(2)
    cluster.kill(third)
    time.sleep(2)
    if cluster.conn(primary)("SET", "key", 1, "EX", 600) != "OK":
        raise NoScene("a time to live was refused before the stall")

    cluster.p[backup].send_signal(signal.SIGSTOP)
    time.sleep(3)
    if not control:
        cluster.set_wall(backup, -3610)
    cluster.p[backup].send_signal(signal.SIGCONT)
    time.sleep(1)
    cluster.set_wall(backup, -3610)
    time.sleep(10)
    reply = cluster.conn(cluster.primary())("SET", "key", 1, "EX", 600)
    return reply != "OK", f"11 s after the stall, SET with EX 600 got: {reply}"


main(scene)
