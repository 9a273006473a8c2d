# case: B462 mended
"""After one `SWAPDB` or flush, `SCAN cursor COUNT 100` returns the whole database, and a batch script fails for good.

No fault. A job walks database 0 with a script: `SCAN` 100 keys, then one command on `unpack(keys)`. The database
has 20,000 keys and is swapped once during the walk. The next page has all 20,000 keys, which is more than
Lua's `unpack` takes, so the script fails, and does so at every retry with that cursor. In Redis and in 0.3.0 it ends.

Promises: `SCAN` is as in Redis, where `COUNT` bounds a call's work, and a cursor "never expires" (commands.md).

usage: scan_page_after_swap_ignores_count.py ABREAST [control]   (control: no swap)
"""

from clocks_rig import judge
from cluster import Cluster, Err

LOAD = ("MSET", *(word for n in range(20000) for word in (f"item:{n}", "v")))
STEP = """
local page = redis.call('SCAN', ARGV[1], 'COUNT', 100)
if #page[2] > 0 then redis.call('UNLINK', unpack(page[2])) end
return page[1]
"""


def shows(binary: str, is_control: bool) -> object:
    cluster = Cluster(binary, 7000, n=2)
    job = cluster.conn(cluster.ready())
    assert job.pipe([("SELECT", 1), LOAD, ("SELECT", 0), LOAD]) == ["OK"] * 4
    cursor, failures = job("EVAL", STEP, 0, 0), 0
    assert is_control or job("SWAPDB", 0, 1) == "OK"
    print("a page of COUNT 100 has", len(job("SCAN", cursor, "COUNT", 100)[1]), "keys")
    while cursor != b"0" and failures < 3:
        reply = job("EVAL", STEP, 0, cursor)
        if isinstance(reply, Err):
            failures += 1
            print(reply)
        else:
            cursor = reply
    return cursor != b"0"


judge(shows)
