# case: B378 mended
"""A slow write in database 1 has other clients' `SET … EX` of unrelated keys refused, in any database.

No fault. A script in database 1 creates 20,000 keys and works for a second. Another client creates other keys there
meanwhile, so the script runs again. Three more clients send `SET session:n v EX 100` in database 0, one at a time. No
key is shared. For as long as the script's second run lasts, nearly each of those gets
`-TRYAGAIN the command could not finish on one prefix`, which stock clients raise as an error.
Plain `MSET` and `DEL` of 20,000 keys do the same, for a shorter time.

Promises: a slow write holds back only "other writes to its keys" (limits.md, CPU time), and a request that waits for
"a key that a slow request has locked or reserved" then "runs" (limits.md, Timeouts).

`control` has the script and the second client use database 0.
"""

import sys
import threading
import time
from typing import Any

from cluster import Cluster, Err

SCRIPT = """
local function now() local time = redis.call('time') return time[1] + time[2] / 1e6 end
for n = 1, 20000 do redis.call('set', 'bulk:' .. n, 1) end
local done = now() + 1
while now() < done do for _ = 1, 10000 do end end
return 1
"""
# A value of over 256 KiB gets a thread at once. A small one does so after it has waited while two such writes ended.
VALUES = ["v", "v", "v" * 300_000]


def main() -> int:
    database = 0 if "control" in sys.argv[2:] else 1
    cluster = Cluster(sys.argv[1], 7000, memory="256MiB")
    primary = cluster.ready()
    bulk, neighbour = cluster.conn(primary), cluster.conn(primary)
    bulk("SELECT", database)
    neighbour.pipe([("SELECT", database), ("SET", "first", 1)])
    is_over, replies = threading.Event(), list[Any]()

    def set_sessions(number: int, value: Any) -> None:
        connection = cluster.conn(primary)
        while not is_over.wait(0.01):
            replies.append((len(value), connection("SET", f"session:{number}:{len(replies)}", value, "EX", 100)))

    def set_other_keys() -> None:
        time.sleep(0.3)
        neighbour("MSET", "other:1", 1, "other:2", 1, "other:3", 1)

    threads = [threading.Thread(target=set_sessions, args=it) for it in enumerate(VALUES)]
    threads.append(threading.Thread(target=set_other_keys))
    for thread in threads:
        thread.start()
    try:
        result = bulk("EVAL", SCRIPT, 0)
    finally:
        is_over.set()
    for thread in threads:
        thread.join()

    refused = [size for size, reply in replies if isinstance(reply, Err) and "could not finish" in reply]
    if result != 1 or not replies:
        print(f"no scene: the script got {result}, beside {len(replies)} writes")
        return 2
    print(
        f"{len(refused)} of {len(replies)} unrelated SET EX got TRYAGAIN, "
        f"{refused.count(1)} of them with a value of one byte"
    )
    return int(bool(refused))


if __name__ == "__main__":
    try:
        sys.exit(main())
    except Exception as error:
        print(f"no scene: {error!r}")
        sys.exit(2)
