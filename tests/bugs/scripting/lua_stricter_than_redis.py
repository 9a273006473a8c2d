# case: B300 mended
"""Small things that Redis 7.0 takes in a script or a library, and Abreast refuses.

They are a digit after a fixed-size letter in `struct.size`, a library's name in single quotes, and the
named arguments of `redis.register_function` in upper case. features.md promises "the same replies and
errors", and lists none of these. The control spells each in the usual way.
"""

import commands_rig as rig
from cluster import Cluster


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client = nodes.conn(primary)
    layout, name, field = (">H", "a", "callback") if rig.IS_CONTROL else (">H2", "'a'", "CALLBACK")
    body = "function() return 1 end"
    cases: list[tuple[list[object], object]] = [
        (["EVAL", f"return struct.size('{layout}')", 0], 2),
        (["FUNCTION", "LOAD", f"#!lua name={name}\nredis.register_function('f', {body})"], b"a"),
        (["FUNCTION", "LOAD", f"#!lua name=b\nredis.register_function{{function_name='g', {field}={body}}}"], b"b"),
    ]
    wrong = [reply[:70] for request, wanted in cases if (reply := client(*request)) != wanted]
    return bool(wrong), f"{len(wrong)} of {len(cases)} replies differ from Redis's {wrong}"


rig.run(scene)
