# case: B549 mended
"""A cursor of 0.3.0 is read as one that keeps two places, and its scan skips nearly all keys.

That release's cursor is only a place, and its low bits are random. This one is in the first hundredth of the keys. As a
pair it would say that the scan had come nearly to the end of this database before a move.

With `control`, the cursor does not have the form of a pair.
"""

from cluster import Cluster
from scenes import main

KEYS = 120_000
CURSOR = 60 << 19 | 0x3F << 8 | 1


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, 7000, n=2, memory="256MiB")
    client, listed = cluster.conn(cluster.ready(), 60), set()
    for first in range(0, KEYS, 1000):
        assert client("MSET", *(word for key in range(first, first + 1000) for word in (key, 1))) == "OK"
    cursor = CURSOR - 256 * control
    while int(cursor):
        cursor, page = client("SCAN", cursor, "COUNT", 1000)
        listed.update(page)
    return len(listed) < 0.98 * KEYS, f"the rest of the scan had {len(listed)} of {KEYS} keys"


main(scene)
