# case: B615 mended
"""A pop that is 1 s past its timeout takes a job ahead of an earlier waiter, whose own list a slow script holds.

features.md: "Clients that wait for the same key are served in order of arrival." The scene is that of
reserved_destination_stalls_queue.py (B509), which forbids nil and a wait for the script. So the later pop is refused.

With `control` the script holds another key.

usage: overdue_pop_overtakes_held_waiter.py ABREAST [control]
"""

import time

from cluster import Cluster, Err, enc
from scenes import main

SECONDS = 4
JANITOR = """
redis.call('set', 'length', redis.call('llen', KEYS[1]))
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() + ARGV[1]
while now() < stop do for _ = 1, 100000 do end end
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 7000)
    primary = cluster.ready()
    client, first, janitor = (cluster.conn(primary) for _ in range(3))
    held = "elsewhere" if is_control else "working"
    first.s.sendall(enc(["BLMOVE", "jobs", "working", "LEFT", "RIGHT", 0]))
    janitor.s.sendall(enc(["EVAL", JANITOR, 1, held, SECONDS]))
    time.sleep(0.5)
    client("RPUSH", held, "makes the script run again")
    time.sleep(SECONDS)
    client("RPUSH", "jobs", 1, 2)
    later, earlier = client("BLPOP", "jobs", 0.1), first.read()
    is_right = later == [b"jobs", b"2"] if is_control else isinstance(later, Err) and "TRYAGAIN" in str(later)
    return earlier != b"1" or not is_right, f"the earlier waiter got {earlier}, and the later {later}"


main(scene)
