# case: B629 mended
# case: B629 mended -- script
"""A page of `SCAN` that follows its database's first move in the same block or script skips keys.

Databases 0 and 1 have the same 2,000 names, as in a reload by swapping. A client scans half of database 0. Its next
page is in a block, behind `SWAPDB 0 1`. Since B610's fix a cursor with another space's mark is taken for one of 0.3 if
the database "has never moved", and a transaction asks that of the store's catalog, which lacks its own swap. So the
scan goes on from half way in another order, and never lists a quarter of the names, though all were there throughout.

With `control` the swap is a request of its own, just before that page. With `script` both are in a script.

usage: scan_behind_own_swap_skips_keys.py ABREAST [control | script]
"""

import sys

from cluster import Cluster
from scenes import main

NAMES = {b"key:%d" % number for number in range(2000)}
SCRIPT = "redis.call('swapdb', 0, 1) return redis.call('scan', ARGV[1])"


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7000)
    client = cluster.conn(cluster.ready())
    for database in 1, 0:
        assert set(client.pipe([["SELECT", database], *(["SET", name, database] for name in NAMES)])) == {"OK"}
    cursor, listed = b"0", set[bytes]()
    while len(listed) < len(NAMES) // 2:
        cursor, page = client("SCAN", cursor, "COUNT", 50)
        listed.update(page)
    if is_control:
        cursor, page = client.pipe([["SWAPDB", 0, 1], ["SCAN", cursor]])[-1]
    elif "script" in sys.argv[2:]:
        cursor, page = client("EVAL", SCRIPT, 0, cursor)
    else:
        cursor, page = client.pipe([["MULTI"], ["SWAPDB", 0, 1], ["SCAN", cursor], ["EXEC"]])[-1][-1]
    listed.update(page)
    while cursor != b"0":
        cursor, page = client("SCAN", cursor, "COUNT", 50)
        listed.update(page)
    return NAMES - listed, f"the scan missed {len(NAMES - listed)} of {len(NAMES)} names"


main(scene)
