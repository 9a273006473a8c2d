# case: B518 mended
"""`CONFIG GET notify-keyspace-events` shows a write that a failover then undoes, and misses its own block's write.

The setting is replicated as a write. A primary is cut off, and logs a `CONFIG SET` of it that never commits. Another
client reads the new value there, as one does that turns notifications on only if they are off. After the failover they
are off. Before that, `MULTI; CONFIG SET; CONFIG GET; EXEC` gives the value from before the block.

With `control` nothing is cut, and the two commands are sent with no block.

usage: config_get_is_no_read.py ABREAST [control]
"""

import time

from clients_rig import Network
from cluster import enc
from scenes import main

SET, GET = ("CONFIG", "SET", "notify-keyspace-events"), ("CONFIG", "GET", "notify-keyspace-events")


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Network(program, 25000)
    old = new = cluster.ready()
    writer, reader = cluster.conn(old), cluster.conn(old)
    both = [(*SET, "Kg"), GET]
    own = (writer.pipe(both) if is_control else writer.pipe([("MULTI",), *both, ("EXEC",)])[-1])[1][1]
    if not is_control:
        cluster.cut(old)
    writer.s.sendall(enc([*SET, "Ex"]))
    time.sleep(0.1)
    shown = reader(*GET)[1]
    if not is_control:
        new = cluster.write_elsewhere(old, "SET", "probe", 1)
    lasting = cluster.conn(new)(*GET)[1]
    is_undone = shown == b"xE" and lasting != shown
    return own != b"gK" or is_undone, f"setting gK gave {own!r}; then {shown!r} was shown, and {lasting!r} lasted"


main(scene)
