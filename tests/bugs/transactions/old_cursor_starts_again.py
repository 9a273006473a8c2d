# case: B661 mended
# case: B661 mended -- control
# case: B661 mended -- swapped
"""A cursor that release 0.3 gave out goes on, and its scan misses no key.

commands.md: a cursor "is valid on any node, and never expires". Those of 0.3 have no mark of their space in their low
bits. Here one is made from this release's, by taking off 1, which is the place just before. The scan goes on at each
node, by itself, in a block and in a script. It may start again once, as upgrading.md says, so it must list each key
once or twice.

With `swapped` the database was swapped before any key was written. With `control` the cursor is left as it is, and
each key must be listed once.

usage: old_cursor_starts_again.py ABREAST [swapped] [control]
"""

import sys
from collections import Counter

from cluster import Cluster
from scenes import NoScene, main

KEYS = sorted(b"album:%d" % n for n in range(2000))


def scene(program: str, is_control: bool) -> tuple[object, str]:
    cluster = Cluster(program, 7000)
    primary, wrong = cluster.conn(cluster.ready()), []
    if "swapped" in sys.argv[2:] and primary.pipe([("SET", "other", 1), ("SWAPDB", 0, 1)]) != ["OK", "OK"]:
        raise NoScene("the database was not swapped")
    primary.pipe([*(("SET", key, "v") for key in KEYS), ("WAIT", 2, 10_000)])
    cursor, first_page = primary("SCAN", 0, "COUNT", 1000)
    scan = ["SCAN", int(cursor) - (not is_control), "COUNT", 2000]
    most = 1 if is_control else 2
    for node in map(cluster.conn, range(3)):
        in_block = node.pipe([["MULTI"], scan, ["EXEC"]])[-1][0]
        for _, page in node(*scan), in_block, node("EVAL", "return redis.call(unpack(ARGV))", 0, *scan):
            counts = Counter(first_page + page)
            if sorted(counts) != KEYS or max(counts.values()) > most:
                wrong.append(len(first_page + page))
    return wrong, f"scans that missed one of {len(KEYS)} keys, or listed one too often, by their length: {wrong}"


main(scene)
