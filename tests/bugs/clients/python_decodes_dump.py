#!/usr/bin/env python3
# case: B349 mended
"""With `decode_responses=True`, as in the README's example, a session copies a key with `dump` and `restore`.

The promise (clients/python/README.md): a session "has redis-py's methods for the data commands", and a `Result` is
"what redis-py would have returned". redis-py never decodes the reply of `dump`. Needs redis-py.

usage: python_decodes_dump.py ABREAST [control]   (control: nothing is decoded)
"""

import sys

import redis

import abreast
from cluster import Cluster

nodes = Cluster(sys.argv[1], 17300)
port, decodes = nodes.base + nodes.ready(), "control" not in sys.argv
session = abreast.Cluster([f"127.0.0.1:{port}"], decode_responses=decodes).session()
session.hset("album", "title", "Holiday")
expected = redis.Redis(port=port, decode_responses=decodes).dump("album")
try:
    got = session.dump("album").value
except UnicodeDecodeError as error:
    got = f"UnicodeDecodeError: {error}"
print(f"redis-py gives {len(expected)} bytes, and the package gives {'the same' if got == expected else got}")
sys.exit(int(got != expected))
