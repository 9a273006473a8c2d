# case: B517 mended
"""A `GEORADIUSBYMEMBER` or `SORT` that stores nothing is refused if one of its arguments is the word "store".

compatibility.md: "`SORT`, `GEORADIUS` and `GEORADIUSBYMEMBER` without `STORE` run, and are counted, as
their `_RO` forms. So backups and read-only users can run them." Here the customers near the member
"store" are asked of a backup, and in a read-only script. The control calls the member "shop".
"""

import commands_rig as rig
from cluster import Cluster, Err

MEMBER = "shop" if rig.IS_CONTROL else "store"


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    client, backup = nodes.conn(primary), nodes.conn((primary + 1) % nodes.n)
    position, added = client("AT", 0, 0, "GEOADD", "places", 13.36, 38.11, MEMBER, 13.37, 38.11, "ann")
    assert added == 2 and backup("AT", position, 5000, "ZCARD", "places")[1] == 2
    search = ("GEORADIUSBYMEMBER", "places", MEMBER, 5, "km")
    replies = [
        backup(*search),
        backup("SORT", "places", "BY", MEMBER),
        client("EVAL_RO", "return redis.call(unpack(ARGV))", 0, *search),
    ]
    return any(isinstance(it, Err) for it in replies), f"the replies were {replies}"


rig.run(scene)
