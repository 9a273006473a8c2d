# case: B511 mended alone
"""A SCAN that goes from a node after a database's first swap to a backup just before it skips keys.

Databases 0 and 1 have the same 2,000 names, as when a fresh copy is built beside the live one. They are swapped, while
one backup is a moment behind (here its links are cut; it rightly serves for 2 s). A scan takes its first page from the
primary, and goes on at that backup. Every key was in database 0 at every position, and about a quarter are not listed.
A node takes a cursor with another space's mark for one of release 0.3 if its own catalog has never moved the database.

With `control` the databases have been swapped to and fro before, so the backup starts the scan again.

usage: scan_on_lagging_backup_skips_keys.py ABREAST [control]
"""

import time

from clients_rig import Network
from cluster import Err
from scenes import NoScene, main

KEYS = {b"album:%d" % n for n in range(2000)}


def scene(program: str, is_control: bool) -> tuple[bool, str]:
    cluster = Network(program, 24200)
    first = cluster.ready()
    late = (first + 1) % 3
    primary, backup = cluster.conn(first), cluster.conn(late)
    for database in (1, 0):
        primary.pipe([("SELECT", database), *(("SET", key, "v") for key in KEYS)])
    if is_control:
        primary.pipe([("SWAPDB", 0, 1)] * 2)
    primary("WAIT", 2, 5000)
    time.sleep(1)
    cluster.cut(late)
    if primary("SWAPDB", 0, 1) != "OK":
        raise NoScene("the swap failed")
    cursor, page = primary("SCAN", 0, "COUNT", 1000)
    listed = set(page)
    while cursor != b"0":
        if isinstance(reply := backup("SCAN", cursor, "COUNT", 1000), Err):
            raise NoScene(reply)
        cursor = reply[0]
        listed.update(reply[1])
    return listed != KEYS, f"the scan missed {len(KEYS - listed)} of {len(KEYS)} keys that were there throughout"


main(scene)
