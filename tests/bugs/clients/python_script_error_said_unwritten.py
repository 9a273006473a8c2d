# case: B514 mended
"""The Python package takes a script's own error for a node's refusal, and says that nothing was written.

A script counts a view, and answers `LOADING …` since its album is not ready. redis-py's parser raises
that code even from inside `EXEC`'s array. The package then sends the block again until its timeout,
and raises `Unavailable`, for which its README says that nothing was written. With `once=False`, every
one of those attempts is applied. The control's error has another code.
"""

import redis

import abreast
import commands_rig as rig
from cluster import Cluster

CODE = "PENDING" if rig.IS_CONTROL else "LOADING"
SCRIPT = f"redis.call('incr', KEYS[1]) return redis.error_reply('{CODE} the album is not ready')"


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    showed, lines = False, []
    for once in (True, False):
        cluster = abreast.Cluster([f"127.0.0.1:{nodes.base + primary}"], once=once, timeout=2)
        try:
            cluster.session().eval(SCRIPT, 1, f"views:{once}")
        except redis.RedisError as error:
            views = int(nodes.conn(primary)("GET", f"views:{once}"))
            showed |= views != 1 or isinstance(error, abreast.Unavailable)
            lines.append(f"with once={once}, one call raised {type(error).__name__} and counted {views}")
    assert len(lines) == 2, "the script's error was not raised"
    return showed, "; ".join(lines)


rig.run(scene)
