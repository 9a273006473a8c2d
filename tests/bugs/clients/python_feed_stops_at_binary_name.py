# case: B499 mended
"""With `decode_responses=True`, one key whose name is not UTF-8 stops `abreast.Changes` for good.

Usage: script ABREAST [control]

clients/python/README.md: the feed gives every committed record once, in order. Any other application may write such
a name. Needs redis-py.

In the control, the name is text.
"""

import abreast
from cluster import Cluster
from scenes import main


def scene(program: str, is_control: bool) -> tuple[object, str]:
    nodes = Cluster(program, 7000)
    primary = nodes.ready()
    changes = abreast.Changes(abreast.Cluster([f"127.0.0.1:{7000 + primary}"], decode_responses=True))
    odd = "odd" if is_control else b"\xff"
    nodes.conn(primary).pipe([["MSET", odd, 1, "é", 1], ["SET", "last", 1]])
    try:
        got = [set(next(changes).keys or ()) for _ in range(2)]
    except UnicodeDecodeError as error:
        return True, f"the feed raised {error!r}"
    return got != [{odd, "é"}, {"last"}], f"the feed gave {got}"


main(scene)
