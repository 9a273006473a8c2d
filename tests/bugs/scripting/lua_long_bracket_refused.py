# case: B299 mended
"""A script or library with `[[` inside a long comment or a long string does not compile.

Redis 7.0, Redis 8 and Valkey run these. features.md: "Abreast runs Redis 7.0's Lua scripts ... and
functions ..., with the same replies and errors", and it lists no such difference.
The control has a space between the inner brackets.
"""

import commands_rig as rig
from cluster import Cluster

OPEN = "[ [" if rig.IS_CONTROL else "[["


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client = nodes.conn(primary)
    comment = f"--[[ ARGV[1] is JSON, such as {OPEN}1,2],[3,4] ] ]]\n"
    library = f"#!lua name=lib\n{comment}redis.register_function('f', function() return 1 end)"
    cases: list[tuple[list[object], object]] = [
        (["EVAL", comment + "return 1", 0], 1),
        (["EVAL", f"--[[\n--{OPEN} an older version\nreturn 2\n--]]\nreturn 1", 0], 1),
        (["EVAL", f"return cjson.decode([[ {OPEN}1,2] ] ]])", 0], [[1, 2]]),
        (["FUNCTION", "LOAD", library], b"lib"),
    ]
    wrong = [reply for request, wanted in cases if (reply := client(*request)) != wanted]
    return bool(wrong), f"{len(wrong)} of {len(cases)} replies differ from Redis's {wrong[:1]}"


rig.run(scene)
