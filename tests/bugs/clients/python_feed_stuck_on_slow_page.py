# case: B528 mended
"""The Python package's change feed never advances if one page takes longer than `socket_timeout`.

A consumer with a pattern has been away while 270 MB of other keys' names were logged. A node works on one
`CHANGES` for up to a third of `--max-cpu-ms`, 10 s by default, whatever its `BLOCK` says. The package gives
up after `socket_timeout`, which is 5 s by default and 1 s here, and asks the next node for the same page.
So every `poll` raises `Unavailable` on a healthy cluster. The control's `socket_timeout` is 15 s.
"""

import time

import abreast
import commands_rig as rig
from cluster import Cluster, enc

PATTERN = "*/[0-9]*[0-9]/likes/*"
NAME = "page:https://lumen.example/" + "/".join(str(10**8 + n) for n in range(20))


def scene(nodes: Cluster, primary: int) -> tuple[object, str]:
    writer = nodes.conn(primary)
    start = writer("CHANGES", "$")[0]
    pages = enc(["MSET", *(word for n in range(1000) for word in (f"{NAME}/{n}", 1))])
    for _ in range(1200):
        writer.s.sendall(pages)
        assert writer.read() == "OK"
    assert writer("SET", "album/17/likes/ann", 1) == "OK"
    began = time.monotonic()
    writer("CHANGES", start, "BLOCK", 500, "MATCH", PATTERN)
    page = f"one page takes {time.monotonic() - began:.1f} s"
    cluster = abreast.Cluster([f"127.0.0.1:{nodes.base + primary}"], socket_timeout=15 if rig.IS_CONTROL else 1)
    changes = abreast.Changes(cluster, after=start, match=PATTERN)
    try:
        return False, f"{page}, and the feed gave {next(changes)}"
    except abreast.Unavailable as error:
        return True, f"{page}; the feed went from {start} to {changes.position}, and raised {error}"


rig.run(scene, n=2)
