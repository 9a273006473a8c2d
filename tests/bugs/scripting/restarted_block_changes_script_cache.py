# case: B278 mended
"""A block that is started again sees what its first attempt did to the node's cache of scripts."""

import hashlib
import sys
from typing import Any

from cluster import Cluster, Err

control = sys.argv[2:] == ["control"]
cluster = Cluster(sys.argv[1], 7000)
primary = cluster.ready()
if primary is None:
    print("no primary")
    sys.exit(2)
c, wrong = cluster.conn(primary), []


def sha(source: str) -> str:
    return hashlib.sha1(source.encode()).hexdigest()


def block(*commands: Any) -> Any:
    # A block with a plain write starts as a write, and so runs only once.
    extra = [["SET", "other", 1]] if control else []
    return c.pipe([["MULTI"], *commands, *extra, ["EXEC"]])[-1]


c("EVAL", "return redis.call('incr', 'warm')", 0)
add = "return redis.call('incr', KEYS[1])"
got = block(["EVALSHA", sha(add), 1, "n"], ["EVAL", add, 1, "n"])
print("EVALSHA of an unknown script, then EVAL:", got, "n =", c("GET", "n"))
if not isinstance(got[0], Err):
    wrong.append("EVALSHA ran a script that only a later command sent")

got = block(["SCRIPT", "EXISTS", sha("return 7")], ["SCRIPT", "LOAD", "return 7"])
print("SCRIPT EXISTS, then SCRIPT LOAD:", got)
if got[0] != [0]:
    wrong.append("SCRIPT EXISTS saw a later SCRIPT LOAD")

got = block(["EVALSHA", sha(add), 1, "m"], ["SCRIPT", "FLUSH"])
print("EVALSHA of a known script, then SCRIPT FLUSH:", got, "m =", c("GET", "m"))
if got[0] != 1:
    wrong.append("EVALSHA saw a later SCRIPT FLUSH")

print("BUG: " + "; ".join(wrong) if wrong else "ok: the commands took effect in the order sent")
sys.exit(1 if wrong else 0)
