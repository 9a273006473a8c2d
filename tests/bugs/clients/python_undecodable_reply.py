#!/usr/bin/env python3
# case: B233 mended
"""With `decode_responses`, a reply that is no UTF-8 raises before the Python package has noted that the block has run.
The session's position stays behind its own write, and `execute` sends the block again.
Should: as after any other error in a reply, the position has moved, and the block is done with.
usage: SCRIPT ABREAST   (exit 1: the bug shows). Needs redis-py, and clients/python, on PYTHONPATH."""

import abreast
from rewind import *


def shows():
    cl = Cluster(sys.argv[1], 7400, n=2)
    primary, is_wrong = cl.ready(), False
    for protocol in 2, 3:
        session = abreast.Cluster([f"127.0.0.1:{cl.base + primary}"], decode_responses=True, protocol=protocol).session()
        before = session.block().set("views", 0).hset("photo", "jpeg", b"\xff\xd8").execute().position
        block, positions = session.block().incr("views").hgetall("photo"), []
        for _ in range(2):
            try:
                block.execute()
                assert positions, "the reply was decoded"
            except UnicodeDecodeError:
                positions.append(session.position)
        views = cl.conn(primary)("GET", "views")
        print(f"protocol {protocol}: the position went from {before} to {positions[0]}, and the counter is {views}")
        is_wrong |= positions[0] == before or views != b"1"
    return is_wrong


judge(shows)
