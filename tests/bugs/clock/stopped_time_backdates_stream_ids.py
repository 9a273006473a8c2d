# case: B559 mended
"""`XADD key *` gives IDs up to 2 s before `TIME`, while another client's script waits for `TIME`.

time.md: that ID "is a time of day". No fault. A script reads short-lived keys and works for 1.5 s by `TIME`, so the
log's time stands still for its last run (B489). Another client asks for `TIME`, adds an entry, and reads the stream
from half a second before that time. The entry is missing, since its ID comes from the log's time.

usage: stopped_time_backdates_stream_ids.py ABREAST [control]   (control: the script's keys live long)
"""

import threading
import time

import commands_rig as rig
from cluster import Cluster

WORK = """
local function now() local t = redis.call('TIME') return t[1] * 1000 + math.floor(t[2] / 1000) end
local began = now()
redis.call('SET', 'last', 1)
for i = 1, 4000 do redis.call('EXISTS', 'lease:' .. i) end
while now() < began + 1500 do end
"""


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    worker, client = nodes.conn(primary, 50), nodes.conn(primary)
    worker.pipe([("SET", f"lease:{i}", 1, "PX", 900_000 if rig.IS_CONTROL else 10 * i) for i in range(1, 4001)])
    work = threading.Thread(target=worker, args=("EVAL", WORK, 0))
    work.start()
    missed, most = 0, 0
    while work.is_alive():
        seconds, micros = map(int, client("TIME"))
        now = seconds * 1000 + micros // 1000
        added = client("XADD", "events", "*", "like", 1)
        missed += added not in [entry[0] for entry in client("XRANGE", "events", now - 500, "+")]
        most = max(most, now - int(added.split(b"-")[0]))
        time.sleep(0.02)
    return missed, f"{missed} entries were missed, and IDs were up to {most} ms before an earlier TIME"


rig.run(scene, memory="256MiB")
