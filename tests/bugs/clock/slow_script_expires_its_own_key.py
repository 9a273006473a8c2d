# case: B290 mended
"""In a slow script, a key whose deadline is a second after `TIME` is gone at once, and comes back with no deadline.

No fault. While another client writes an unrelated key, a script does

    SET quota 10 PXAT <TIME + 1000 ms>;  DECR quota;  <2 s of other work>

`DECR`, a few microseconds after the `SET`, answers -1 instead of 9. That commits: `quota` is -1 and never expires.
In Redis `DECR` answers 9, and the key then expires. Under no serial order does a key without a deadline remain.

Promises: a script "may use `TIME`" (features.md); commands on the primary "judge by the cluster's clock, which `TIME`
returns" (compatibility.md); "No key goes more than 250 ms early" (contract.md).

`control` has the script work for only 0.1 s.
"""

import sys
import threading
import time

from cluster import Cluster, Conn

SCRIPT = """
local function now() local time = redis.call('time') return time[1] * 1000 + math.floor(time[2] / 1000) end
local deadline = now() + 1000
redis.call('set', KEYS[1], 10, 'pxat', deadline)
local value = redis.call('decr', KEYS[1])
local left = deadline - now()
for _ = 1, tonumber(ARGV[1]) do end
return {value, left}
"""
SAMPLE_LOOPS = 20_000_000


def loops_for(client: Conn, work_ms: int) -> int:
    """How many empty loops take Lua that long."""
    seconds = []
    for _ in range(3):
        began = time.time()
        client("EVAL", f"for _ = 1, {SAMPLE_LOOPS} do end", 0)
        seconds.append(time.time() - began)
    return int(SAMPLE_LOOPS * work_ms / 1000 / min(seconds))


def main() -> int:
    work_ms = 100 if "control" in sys.argv[2:] else 2000
    cluster = Cluster(sys.argv[1], 7000)
    primary = cluster.ready()
    client, other, is_over = cluster.conn(primary, 60), cluster.conn(primary, 60), threading.Event()

    def write_elsewhere() -> None:
        while not is_over.wait(0.005):
            other("INCR", "unrelated")

    writer = threading.Thread(target=write_elsewhere)
    writer.start()
    try:
        reply = client("EVAL", SCRIPT, 1, "quota", loops_for(client, work_ms))
    finally:
        is_over.set()
        writer.join()
    if not isinstance(reply, list):
        print(f"the script was refused: {reply}")
        return 0 if reply.startswith("TRYAGAIN") else 2
    value, left_ms = reply
    print(f"with {left_ms} ms left by TIME, DECR of 10 gave {value}; afterwards PTTL is {client('PTTL', 'quota')}")
    return int(value != 9 and left_ms > 250)


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"no scene: {error!r}")
        sys.exit(2)
