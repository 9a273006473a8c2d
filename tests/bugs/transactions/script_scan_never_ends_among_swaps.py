# case: B492 open
"""A scan of 300,000 keys that takes each page in a script never ends, if the database is swapped after every tenth.

Promise: Redis's guarantee that a scan of a bounded set of keys ends.

With `control`, there is only one swap.
"""

from cluster import Cluster
from scenes import main

LOAD = ("MSET", *(word for n in range(300_000) for word in (f"item:{n}", "v")))
PAGE = "return redis.call('SCAN', ARGV[1], 'COUNT', 4000)[1]"
MOST_PAGES = 400


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, 7000, n=2, memory="256MiB")
    client, cursor = cluster.conn(cluster.ready(), 60), b"0"
    assert client.pipe([("SELECT", 1), LOAD, ("SELECT", 0), LOAD]) == ["OK"] * 4
    for page in range(1, MOST_PAGES + 1):
        if (cursor := client("EVAL", PAGE, 0, cursor)) == b"0":
            return False, f"it ended after {page} pages"
        if page == 10 or (page % 10 == 0 and not control):
            assert client("SWAPDB", 0, 1) == "OK"
    return True, f"it had not ended after {MOST_PAGES} pages"


main(scene)
