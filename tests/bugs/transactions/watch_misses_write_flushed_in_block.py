# case: B491 mended
"""`EXEC` runs although another client's block wrote the watched key and then flushed it.

No fault. A client watches an absent key. Another sends `MULTI, SET key, FLUSHALL, EXEC`. The watcher's `EXEC` runs. In
Redis it gets nil, as it does here if the two commands are sent singly, or if the block has `DEL` for the flush.

Promise (P24): "A block does not run if a watched key has changed since `WATCH`."

usage: watch_misses_write_flushed_in_block.py ABREAST [control]   (control: the block deletes the key with `DEL`)
"""

from clocks_rig import judge
from cluster import Cluster


def shows(binary: str, is_control: bool) -> object:
    cluster = Cluster(binary, 7000)
    primary = cluster.ready()
    watcher, other = cluster.conn(primary), cluster.conn(primary)
    assert watcher("WATCH", "key") == "OK"
    ending = ("DEL", "key") if is_control else ("FLUSHALL",)
    assert other.pipe([("MULTI",), ("SET", "key", 1), ending, ("EXEC",)])[-1][0] == "OK"
    reply = watcher.pipe([("MULTI",), ("SET", "key", 2), ("EXEC",)])[-1]
    print(f"the watcher's EXEC gave {reply}")
    return reply == ["OK"]


judge(shows)
