#!/usr/bin/env python3
# case: B260 mended
"""A script fills a table with numbers that all collide once the table has doubled. Lua moves them in one instruction.
Should: the script ends, or is stopped soon after `--max-cpu-ms`.
usage: SCRIPT ABREAST   (exit 1: the bug shows)"""

import sys

from cluster import Cluster
from rewind import judge

# A number's hash is the sum of its halves, modulo one less than the table's size.
SCRIPT = """local keys = {}
for nth = 0, 2^17 do
    local high = 2^30 + nth
    keys[struct.unpack('d', struct.pack('II', (nth % 2^14 * (2^18 - 1) - high) % 2^32, high))] = true
end"""


def shows() -> bool:
    cluster = Cluster(sys.argv[1], 7400, n=2, memory="512MiB", extra=["--max-cpu-ms", "1000"])
    try:
        print(cluster.conn(cluster.ready(), 8)("EVAL", SCRIPT, 0))
    except TimeoutError:
        print("no answer after 8 s, with a limit of 1 s")
        return True
    return False


judge(shows)
