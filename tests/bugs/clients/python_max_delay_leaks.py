# case: B438 mended
"""One session's `CLIENT MAX-DELAY` stays on its pooled connection, and gets another session's writes refused.

No fault. A session for an impatient request sends `CLIENT MAX-DELAY 1`. The package lets it through, and gives the
connection back to the pool. Another session's large block is then refused on each try, and raises `Unavailable`.

Promise (README): "commands that change [a connection], such as `CLIENT TRACKING`, raise `redis.DataError`".

usage: python_max_delay_leaks.py ABREAST [control]   (control: the first session does not send it)
"""

import contextlib

import redis

import abreast
from clocks_rig import judge
from cluster import Cluster


def shows(binary: str, is_control: bool) -> object:
    Cluster(binary, 7000).ready()
    cluster = abreast.Cluster(["127.0.0.1:7000"])
    if not is_control:
        with contextlib.suppress(redis.DataError):
            cluster.session().execute_command("CLIENT MAX-DELAY", 1)
    block = cluster.session().block()
    for n in range(100_000):
        block.set(f"key:{n}", n)
    try:
        print(f"the other session's block was written at {block.execute().position}")
    except abreast.Unavailable as error:
        print(f"the other session's block raised Unavailable: {error}")
        return True
    return False


judge(shows)
