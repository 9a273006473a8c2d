#!/usr/bin/env python3
# case: B348 mended
"""The nodes have `--sentinel-name mymaster`, as after a move from Redis. The Python package must still find the
primary. docs/use/clients.md offers that option and, in the next paragraph, the package. Needs redis-py.

usage: python_ignores_sentinel_name.py ABREAST [control]   (control: the name is the default)
"""

import sys

import redis

import abreast
from cluster import Cluster

nodes = Cluster(sys.argv[1], 17300, extra=["--sentinel-name", "abreast" if "control" in sys.argv else "mymaster"])
nodes.ready()
session = abreast.Cluster([f"127.0.0.1:{nodes.base + i}" for i in range(3)]).session()
try:
    session.set("album", "saved")
    print("the package reads back", session.get("album").value)
except redis.RedisError as error:
    print(f"the package's first command fails: {error!r}: {error}")
    sys.exit(1)
