# case: B509 mended
"""While a slow script holds one worker's own list, other workers' pops answer nil on a queue that is full of jobs.

Worker A waits in `BLMOVE jobs working:a`. A slow script (a janitor) uses `working:a`, and on its second run holds that
key. It never touches `jobs` or `other`. Both get 100 jobs. A's turn now waits for the script, and keeps its place.
`BLPOP jobs 0.1` and `BLPOP jobs other 0.1` answer nil, though both lists had jobs from before they were sent until
after they were answered.

With `control` the script holds another key.

usage: reserved_destination_stalls_queue.py ABREAST [control]
"""

import select
import time

from cluster import Cluster, enc
from scenes import NoScene, main

SECONDS = 5
JANITOR = """
redis.call('llen', KEYS[1])
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
local stop = now() + ARGV[1]
while now() < stop do for _ = 1, 100000 do end end
return redis.call('lpop', KEYS[1])
"""


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Cluster(program, 24500)
    primary = cluster.ready()
    client, first, janitor, second, third = (cluster.conn(primary) for _ in range(5))
    held = "elsewhere" if is_control else "working:a"
    janitor("EVAL", JANITOR, 1, held, 0)
    first.s.sendall(enc(["BLMOVE", "jobs", "working:a", "LEFT", "RIGHT", 0]))
    janitor.s.sendall(enc(["EVAL", JANITOR, 1, held, SECONDS]))
    time.sleep(1)
    client("RPUSH", held, "makes the script run again")
    time.sleep(SECONDS)
    client.pipe([("RPUSH", key, *range(100)) for key in ("jobs", "other")])
    second.s.sendall(enc(["BLPOP", "jobs", 0.1]))
    third.s.sendall(enc(["BLPOP", "jobs", "other", 0.1]))
    replies = [second.read(), third.read()]
    lengths = [client("LLEN", key) for key in ("jobs", "other")]
    if select.select([janitor.s], [], [], 0)[0]:
        raise NoScene("the script ended too soon")
    return None in replies, f"the pops got {replies}, and the lists then had {lengths} jobs"


main(scene)
