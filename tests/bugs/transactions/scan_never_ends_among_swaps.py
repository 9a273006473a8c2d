# case: B423 mended
# case: B492 mended -- large
"""A `SCAN` of a database that is reloaded more often than a scan takes never ends.

No fault. Database 0 has 2,000 keys, and a job rebuilds them in database 1 and swaps them in. A whole scan takes about
100 pages, and a swap comes after every 60. Each swap sends the cursor back to the start, so after 5,000 pages the scan
has not ended, and has still not listed all the keys. In Redis, and in 0.3.0, it ends after about 100 pages.

Promises: a cursor "never expires" (commands.md), and Redis's guarantee that a scan of a bounded set of keys ends.

usage: scan_never_ends_among_swaps.py ABREAST [control|large]   (control: only one swap; large: a million keys)
"""

import sys

from clocks_rig import judge
from cluster import Cluster, Err

SCALE, MOST_PAGES = (500, 500) if sys.argv[2:] == ["large"] else (1, 5000)
NAMES = [b"item:%d" % n for n in range(2000 * SCALE)]
LOAD = ("MSET", *(word for name in NAMES for word in (name, "v")))


def shows(binary: str, is_control: bool) -> object:
    cluster = Cluster(binary, 7000, memory="512MiB", oom_mib=3000) if SCALE > 1 else Cluster(binary, 7000)
    primary = cluster.ready()
    reader, admin = cluster.conn(primary), cluster.conn(primary)
    assert admin.pipe([("SELECT", 1), LOAD, ("SELECT", 0), LOAD]) == ["OK"] * 4
    cursor, listed = b"0", []
    for page in range(1, MOST_PAGES + 1):
        reply = reader("SCAN", cursor, "COUNT", 20 * SCALE)
        assert not isinstance(reply, Err), reply
        cursor = reply[0]
        listed += reply[1]
        if cursor == b"0":
            break
        if page == 60 or (page % 60 == 0 and not is_control):
            assert admin("SWAPDB", 0, 1) == "OK"
    print(f"{page} pages, ended: {cursor == b'0'}; {len(listed)} names, {len(set(listed))} of {len(NAMES)} different")
    return cursor != b"0"


judge(shows)
