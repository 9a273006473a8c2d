#!/usr/bin/env python3
# case: B344 mended
"""After a switchover, the former primary loses its link to the others. A write is acknowledged by the new primary. A
block of GET and SORT (or GEORADIUS) is then run with `on_primary=True`, by a `Cluster` with `once=False`.

The promise (clients/python/README.md): "A read may miss other people's writes of the last 2 s; to see them all, use
`block.execute(on_primary=True)`." Needs redis-py.

usage: python_on_primary_sort_reads_a_backup.py ABREAST [control] [reader]
control: the block has LRANGE for SORT. reader: `once` has its default, and the user may only read.
"""

import os
import sys
import time
from typing import Any

import abreast
from clients_rig import Network, no_scene
from cluster import Conn

options: dict[str, Any] = {"once": False}
if "reader" in sys.argv:
    os.environ.update(ABREAST_USERS="viewer read-only viewers-password", ABREAST_PASSWORD="admins-password")
    options = {"username": "viewer", "password": "viewers-password"}


class Nodes(Network):
    def conn(self, i: int, timeout: float = 20) -> Conn:
        connection: Conn = super().conn(i, timeout)
        if "reader" in sys.argv:
            connection("AUTH", "admins-password")
        return connection


nodes = Nodes(sys.argv[1], 17300)
old = nodes.ready()
nodes.conn(old).pipe([["SET", "visibility", "public"], ["RPUSH", "pictures", 2, 1]])
store = abreast.Cluster([f"127.0.0.1:{nodes.base + i}" for i in range(3)], **options)


def visibility() -> Any:
    block = store.session().block().get("visibility")
    block.lrange("pictures", 0, -1) if "control" in sys.argv else block.sort("pictures")
    return block.execute(on_primary=True).value[0]


if visibility() != b"public" or nodes.cli("switchover", old)[0]:
    no_scene("no first read, or no switchover")
time.sleep(2.5)
nodes.cut(old)
nodes.write_elsewhere(old, "SET", "visibility", "private")
read = visibility()
print(f"after 'private' was acknowledged, the block that is to run on the primary read {read}")
sys.exit(int(read != b"private"))
