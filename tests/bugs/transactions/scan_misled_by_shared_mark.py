# case: B546 mended
"""A scan skips keys if its database is flushed and refilled hundreds of times between two of its pages.

No fault. Each block flushes database 1 and puts the same 40 names back. Once 240 flushed spaces await deletion, a flush
takes a space whose mark another has. A cursor from that other space is then taken for a good one.

Promise: a scan lists every key that was there throughout.

With `control`, there are only 50 such blocks.
"""

from cluster import Cluster, Conn
from scenes import main

NAMES = {b"item:%d" % n for n in range(40)}
RELOAD = [("MULTI",), ("FLUSHDB",), ("MSET", *(word for name in NAMES for word in (name, "v"))), ("EXEC",)]


def missed_by(client: Conn, cursor: bytes, page: list[bytes]) -> int:
    """Finishes a scan."""
    listed = set(page)
    while cursor != b"0":
        cursor, page = client("SCAN", cursor, "COUNT", 1000)
        listed.update(page)
    return len(NAMES - listed)


def scene(binary: str, control: bool) -> tuple[object, str]:
    cluster = Cluster(binary, 7000, n=2)
    client, scans = cluster.conn(cluster.ready(), 60), []
    client.pipe([("SET", "other", 1), ("SELECT", 1), *RELOAD])
    # No space is deleted during one block, so this is sure to come to marks that are shared.
    block = [*RELOAD[1:-1], ("SCAN", 0, "COUNT", 20)] * (1 if control else 600)
    missed = max(missed_by(client, *scan) for scan in client.pipe([("MULTI",), *block, ("EXEC",)])[-1][2::3])
    for _ in range(1 if control else 8):
        replies = client.pipe([*RELOAD, ("SCAN", 0, "COUNT", 20)] * 50)
        scans += replies[len(RELOAD) :: len(RELOAD) + 1]
        client.pipe(RELOAD * (0 if control else 1000))
        missed = max(missed, *(missed_by(client, *scan) for scan in scans))
        if missed:
            break
    return missed, f"a scan missed {missed} of {len(NAMES)} names"


main(scene)
